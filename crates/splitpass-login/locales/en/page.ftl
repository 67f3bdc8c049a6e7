### The texts of the pages. docs/guide/branding.md explains how to override them.

## Shared

javascript-required = This page needs JavaScript, because your password is checked without being sent.
document-title = { $title } – { $service }
working = Working
log-in = Log in
log-out = Log out
continue = Continue
cancel = Cancel
go-back = Go back
try-again = Try again
back-to-account = Back to your account
go-to-account = Go to your account
close-page = You can close this page.
send-link = Send the link
set-password = Set the password
address-label = E-mail address
password-label = Password
new-password-label = New password
new-password-hint = A few unrelated words make a good one.
show-password = Show
hide-password = Hide
recovery-code-label = Recovery code

## Login, sign-up and logout

forgot-password = Forgot your password?
forgot-password-text = We will send you a link to choose a new one.
sign-up = Create an account
sign-up-text = We will send you a link to confirm your address. Then you choose a password.
sign-up-has-account = I already have an account
back-to-login = Back to login
recover-link = Use my recovery code
recover-title = Use your recovery code
recover-by-mail = Send me a link instead
suspended-title = This account is suspended
suspended-text = Then contact support.
request-reset-title = Ask support for a reset
request-reset-text = Use this page if you have lost both your password and your recovery code.
request-reset-button = Create a reset key
reset-key-title = Send your reset key to support
reset-key-save-code = First save this new recovery code. Show it to nobody, not even to support.
reset-key-send = Then send support this reset key, which is not secret.
reset-key-next = When support has confirmed it, { $link }.
reset-key-next-link = use the new code
confirmation-title = Confirm that it is you
confirmation-text = This step needs a link that we send to { $email }.
new-password-required-title = You need a new password
new-password-required-text = Others may know your password. To protect your account, choose a new one with a link that we send to { $email }.
choose-new-password = Choose a new password
unsupported-password-text = Your password is correct, but it has a length or a character that we no longer support.
throttled-title = Too many wrong passwords
throttled-text = Someone has tried too many passwords for { $email }. To log in from this browser, confirm that the account is yours. A browser needs this once after each change of password.
throttled-send-link = Send me a link
throttled-use-code = Use the code
throttled-wrong-code = The recovery code is wrong, or it has no attempts left. Check it, or ask for a link.
throttled-wrong-password = The password was wrong. Reload the page to enter it again.
logout-title = Log out?
logout-cancel = Stay logged in
logged-out-title = You are logged out

## Links

mail-sent-title = Check your e-mail
mail-sent-text = We have sent a link to { $email }. Open it in this browser within an hour.
mail-sent-hint = If you asked several times, any link from the last hour works.
link-checking = Checking your link
link-unchecked = Your link could not be checked
link-invalid = This link did not work
link-get-new = Get a new link
link-choose-password = Choose a password
link-create-account = Create the account
link-log-in-instead = Log in instead
link-no-recovery-code = I have no recovery code
link-confirm-address = Confirm your new address
link-use-address = Use this address
link-enter-password = Enter your password
link-completed-password = Your password was set by an earlier submission.
link-completed-login = An earlier submission has confirmed that it is you.
link-completed-address = Your address was changed by an earlier submission.
link-completed-next = { $state } To log in, enter the password of that submission.

## Recovery codes

code-title = Save your recovery code
code-text = It lets you choose a new password if you forget yours. Keep it secret, and apart from your password. Any earlier code no longer works.
code-saved = I have saved it
code-download = Download it as a file
code-file = Recovery code at { $host }
code-file-with-address = Recovery code of { $email } at { $host }
code-new = Save this new recovery code. Any earlier one no longer works.
code-may-be-replaced = A later submission may have replaced this recovery code. Keep it until this page shows a newer one.
code-outcome-unknown = A new recovery code was requested, and it is unknown whether it was created. An earlier code may no longer work.
code-unconfirmed = You have not confirmed that you saved your recovery code.
code-missing-title = Do you have your recovery code?
code-missing-text = This page cannot show the code.
code-missing-confirm = I have it
code-missing-create = Create a new code
code-missing-postpone = Ask me next time

## The account

account-title = Your account
account-text = You are logged in as { $email }.
account-continue = Continue to { $application }
account-log-out-everywhere = Log out everywhere
change-password-title = Change your password
change-password-current = Current password
change-password-button = Change the password
change-password-done-title = Your password was changed
change-password-done-text = All of your other sessions have ended. Your recovery code stays the same.
change-address-title = Change your e-mail address
change-address-text = The change takes effect when you open the link that we send to the new address.
change-address-label = New e-mail address
change-code-title = Create a new recovery code
change-code-text = Your current code will stop working.
change-code-button = Create the code
delete-title = Delete your account
delete-text = This cannot be undone. You will lose access to every application that uses this account.
delete-button = Delete the account
delete-done-title = Your account was deleted

## Sessions and applications

sessions-title = Your sessions and applications
sessions-browsers = Browsers
sessions-this-browser = This browser
sessions-other-browser = Another browser
sessions-used-with = Used with { $applications }
sessions-grants = Applications that stay logged in
sessions-no-grants = No application keeps access after you log out.
sessions-renewal-time = Last renewed: { $time }
sessions-expiry-time = Expires: { $time }
sessions-login-time = Logged in: { $time }
sessions-source = IP address: { $source }
sessions-end-grant = End access
sessions-truncated = Older entries are not shown. Logging out everywhere also ends those.
resets-title = Password resets
resets-none = { $service } has never reset your password.
resets-last = Last reset by { $service }: { $time }.
resets-date-unknown = date unknown
resets-is-current = That reset set your current password.
resets-is-replaced = Your password has changed since.
resets-hint = A reset by e-mailed link counts too. If you did not ask for it, contact support.
consent-title = Continue to { $application }?
consent-text = It will stay logged in as { $email }, even after you log out in this browser. Continue only if you have just opened it.

## Second factors

factors-title = Second factors
factors-text = Each login needs your password and one of these.
factors-none = With a second factor, your password alone no longer opens your account.
factor-passkey = Passkey or security key
factor-totp = Authenticator app
factor-backup-codes = Backup codes
factor-unused-count = Unused: { $count }.
factor-creation-date = Added on { $date }.
factor-use-date = Last used on { $date }.
factor-remove = Remove { $name }
factor-removal-title = Remove this factor?
factor-removal-text = All of your other sessions will end.
factor-removal-last = Your backup codes go with it, and your password alone will log you in.
factor-removal-confirm = Remove it
factor-removal-cancel = Keep it
factor-add = Add it
factor-name-label = Name
factor-name-hint = Optional. It tells your factors apart.
fresh-login-title = Log in again
fresh-login-text = A change of your second factors needs a fresh login.
step-up-cancel = Cancel the login
step-up-passkey-title = Use your passkey
step-up-passkey-text = This application needs a passkey or a security key.
step-up-add-title = Add a second factor
step-up-add-text = This application needs a second factor beside your password.
passkey-add = Add a passkey or security key
passkey-add-text = Your browser will ask where to keep it.
passkey-use = Use a passkey or security key
passkey-unsupported = This browser supports no passkeys.
passkey-exists = Your account already has a passkey on this device or key.
passkey-no-answer = No passkey or security key answered. Try again.
totp-add = Add an authenticator app
totp-add-text = Scan this image with the app, or enter the key below it.
totp-image = QR code
totp-open-app = Open an app on this device
totp-label = Code from your authenticator app
backup-codes-create = Create new backup codes
backup-codes-title = Save your backup codes
backup-codes-text = Each replaces your second factor for one login. Keep them apart from your password. This page shows them only once, and any earlier ones no longer work.
backup-codes-download = Download them as a file
backup-codes-file = Backup codes of { $email } at { $host }
backup-codes-saved = I have saved them
backup-code-choose = I want to use a backup code
backup-code-use = Use the backup code
backup-code-label = Backup code
second-factor-title = Use your second factor
second-factor-lost = If you have lost all of your factors and backup codes, contact support.

## The state in which a failure has left a flow

interrupted = { $state } { $cause } Submit the form again to finish.
cause-limit = There were too many attempts, so wait { $delay }.
cause-failure = The connection or the service failed.
cause-changed-elsewhere = It no longer works, because the account has just been changed elsewhere.
cause-link-ended = But this link has ended, and another one may have replaced the password.
delay-unknown = a few minutes
delay-minutes =
    { $count ->
        [one] a minute
       *[other] { $count } minutes
    }
retry-later = Try again in { $delay }.
retry-later-or = Try again in { $delay }, or { $alternative }.
alternative-reset = choose a new one with "Forgot your password?"
alternative-browser = open this link in the browser from which you requested it
state-password-set = Your password was set.
state-password-may-be-set = Your password may have been set.
state-password-changed = Your password was changed.
state-password-may-be-changed = Your password may have changed.
state-password-exists = This account already has a password.
state-may-be-logged-in = You may still be logged in.
state-may-have-succeeded = An earlier submission may have succeeded.
state-code-may-be-replaced = Your recovery code may have been replaced.
state-may-be-deleted = Your account may have been deleted.
state-link-may-be-unsent = The link may not have been sent.
state-address-may-be-changed = Your address may have changed.
state-backup-codes-may-be-replaced = Your earlier backup codes may no longer work.
state-factor-may-be-added = The factor may have been added, so keep it.
state-code-may-be-used = A code that you entered may be used up, and then needs another.

## Errors

error-network = The service cannot be reached. Check your connection and try again.
error-hourly-cap = The service has reached its hourly limit for this step, and nothing was changed. Try again in { $delay }, with a new link if this one has expired, or use your recovery code now.
error-invalid-request = The request was invalid. Check what you entered.
error-invalid-input = Check what you entered.
error-invalid-address = Enter an e-mail address, such as name@example.com.
error-invalid-credentials = The address or the password is wrong.
error-login-required = Your session has ended. Reload the page to log in.
error-logged-out = You were logged out during this login. Log in again.
error-forbidden-origin = Open this page at the service's own address.
error-cookies-required = Allow cookies for this site, and reload the page.
error-link-required = This step needs a confirmation by e-mail. Reload the page to get one.
error-challenge-required = A check must come first. You are being taken to it.
error-new-password-required = You need a new password. Choose one with "Forgot your password?".
error-not-granted = This service does not offer that.
error-suspended = This account is suspended. Contact support.
error-invalid-link = This link has expired or was already used.
error-link-claimed = Another browser has begun to use this link. Continue there, or get a new link.
error-too-many-links = Too many links were requested for this address. Try again in an hour.
error-address-taken = This address already has an account.
error-address-unchanged = Your account already has this address.
error-address-double-dot = An address cannot have two dots in a row.
error-address-outer-dot = An address cannot have a dot at its start, at its end or next to the @.
error-address-length = The part before the @ is too long.
error-address-domain = The part after the @ must be a domain, such as example.com.
error-code-replaced = A newer recovery code has replaced this one. Save the newer one instead.
error-wrong-code = The code is wrong, or it was already used.
error-wrong-passkey = This passkey or security key was not accepted.
error-codes-limited = There were too many wrong codes. Use another kind of factor, or try again later.
error-ceremony-expired = This step has expired. Reload the page to start again.
error-fresh-login-required = This step needs a fresh login. Reload the page.
error-factor-required = This service requires a second factor. Add another one first.
error-too-many-factors = You have too many factors. Remove one first.
error-throttled = There were too many wrong passwords for this account.
error-rate-limited = There were too many requests from your network. Try again later.
error-internal = The service failed. Try again.
error-unavailable = The service is temporarily unavailable. Try again in a minute.
error-outcome-unknown = The service did not confirm this step. Submit the same entries again.
error-conflict = The account was changed at the same time elsewhere. Try again.
error-wrong-password = The password is wrong.
error-wrong-current-password = The current password is wrong.
error-wrong-recovery-code = The address or the recovery code is wrong.
error-password-exists = You have already chosen a password. Enter that one, or a new one with the recovery code.
error-other-password-exists = You have already chosen another password. Log in with that one.
error-password-is-address = Choose a password other than your e-mail address.
error-password-unchanged = Choose a password other than your current one.
error-password-breached = This password has appeared in a data breach. Choose another one.
error-password-unchecked = The password could not be checked. Try again in a minute.
error-password-not-set = The password could not be set. Try again.
error-recovery-code-required = This step needs your recovery code. Reload the page.
error-recovery-needs-link = This service needs a confirmation by e-mail for that.
error-recovery-code-used = An earlier submission has used this recovery code. Enter the password of that submission, or the new code.

## Entries that the client refuses. $reason is its own sentence, in English.

input-password-too-short = The new password has fewer than { $count } characters.
input-weak-password = { $reason }
input-invalid-password = { $reason }
input-malformed-recovery-code = { $reason }
input-other = { $reason }

## Pages that only report an error

failed-title = This request failed
failed-malformed = It is malformed or too large.
failed-application = Return to the application and try again. Details: { $details }
rate-limited-title = Too many requests
rate-limited-text = There were too many requests from your network. Try again in a minute.
unavailable-title = Temporarily unavailable
unavailable-text = The service has a problem. Reload this page in a minute.
not-found-title = Page not found
not-found-text = Check the address.
