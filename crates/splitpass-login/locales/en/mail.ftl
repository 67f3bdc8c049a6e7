### The texts of the messages. docs/guide/branding.md explains how to override them.

link-footer = The link works once, for an hour. If you did not ask for it, ignore this message.

sign-up-subject = { $service }: Confirm your address
sign-up-text = Open this link to choose a password and finish signing up.

already-registered-subject = { $service }: You already have an account
already-registered-text = Someone tried to sign up with this address, which already has an account. If you forgot its password, open this link to choose a new one.

no-account-subject = { $service }: This address has no account
no-account-text = Someone asked for a link to log in with this address, which has no account. You may have used another address. To create an account for this one, open this link.

forgot-password-subject = { $service }: Choose a new password
forgot-password-text = Open this link to choose a new password.

login-subject = { $service }: Confirm that it is you
login-text = Open this link and enter your password to continue.

address-subject = { $service }: Confirm your new address
address-text = Open this link and enter your password to use this address for your account.

password-changed-subject = { $service }: Your password was changed
password-changed-text = All other sessions have ended. If you did not change it, use "Forgot your password?" on the login page now.

address-changed-subject = { $service }: Your address was changed
address-changed-text = Your account no longer uses this address. If you did not change it, contact us now.

code-requested-subject = { $service }: A new recovery code was requested
code-requested-text = Once it is created, your earlier code stops working. If you did not ask for it, use "Forgot your password?" on the login page now.

factor-added-subject = { $service }: A second factor was added
factor-added-text = Your account has a new passkey, a new authenticator app or new backup codes. If you did not add them, contact us now.

factor-removed-subject = { $service }: A second factor was removed
factor-removed-text = All other sessions have ended. If you did not ask for this, contact us now.

backup-code-used-subject = { $service }: A backup code was used
backup-code-used-text = If you did not log in with it, change your password, create new backup codes and contact us now.

wrong-codes-subject = { $service }: Too many wrong codes were entered
wrong-codes-text = Someone has entered your password, and then wrong codes. If that was not you, use "Forgot your password?" on the login page now.

deleted-subject = { $service }: Your account was deleted
deleted-text = If you did not delete it, contact us now.
