### Translated from English by a language model. No native speaker has reviewed it.

link-footer = Der Link gilt einmal und eine Stunde lang. Wenn Sie ihn nicht angefordert haben, ignorieren Sie diese Nachricht.

sign-up-subject = { $service }: Bestätigen Sie Ihre Adresse
sign-up-text = Öffnen Sie diesen Link, um ein Passwort zu wählen und die Registrierung abzuschließen.

already-registered-subject = { $service }: Sie haben bereits ein Konto
already-registered-text = Jemand wollte sich mit dieser Adresse registrieren, zu der es bereits ein Konto gibt. Wenn Sie das Passwort vergessen haben, öffnen Sie diesen Link, um ein neues zu wählen.

no-account-subject = { $service }: Zu dieser Adresse gibt es kein Konto
no-account-text = Jemand hat einen Link zur Anmeldung mit dieser Adresse angefordert, zu der es kein Konto gibt. Vielleicht haben Sie eine andere Adresse verwendet. Um für diese ein Konto zu erstellen, öffnen Sie diesen Link.

forgot-password-subject = { $service }: Wählen Sie ein neues Passwort
forgot-password-text = Öffnen Sie diesen Link, um ein neues Passwort zu wählen.

login-subject = { $service }: Bestätigen Sie, dass Sie es sind
login-text = Öffnen Sie diesen Link, und geben Sie Ihr Passwort ein, um fortzufahren.

address-subject = { $service }: Bestätigen Sie Ihre neue Adresse
address-text = Öffnen Sie diesen Link, und geben Sie Ihr Passwort ein, um diese Adresse für Ihr Konto zu verwenden.

password-changed-subject = { $service }: Ihr Passwort wurde geändert
password-changed-text = Alle anderen Sitzungen wurden beendet. Wenn Sie es nicht geändert haben, nutzen Sie jetzt „Passwort vergessen?“ auf der Anmeldeseite.

address-changed-subject = { $service }: Ihre Adresse wurde geändert
address-changed-text = Ihr Konto verwendet diese Adresse nicht mehr. Wenn Sie sie nicht geändert haben, wenden Sie sich sofort an uns.

code-requested-subject = { $service }: Ein neuer Wiederherstellungscode wurde angefordert
code-requested-text = Sobald er erstellt ist, gilt Ihr früherer Code nicht mehr. Wenn Sie ihn nicht angefordert haben, nutzen Sie jetzt „Passwort vergessen?“ auf der Anmeldeseite.

factor-added-subject = { $service }: Ein zweiter Faktor wurde hinzugefügt
factor-added-text = Ihr Konto hat einen neuen Passkey, eine neue Authenticator-App oder neue Ersatzcodes. Wenn Sie diese nicht hinzugefügt haben, wenden Sie sich sofort an uns.

factor-removed-subject = { $service }: Ein zweiter Faktor wurde entfernt
factor-removed-text = Alle anderen Sitzungen wurden beendet. Wenn Sie das nicht veranlasst haben, wenden Sie sich sofort an uns.

backup-code-used-subject = { $service }: Ein Ersatzcode wurde verwendet
backup-code-used-text = Wenn Sie sich nicht damit angemeldet haben, ändern Sie Ihr Passwort, erstellen Sie neue Ersatzcodes, und wenden Sie sich sofort an uns.

wrong-codes-subject = { $service }: Es wurden zu viele falsche Codes eingegeben
wrong-codes-text = Jemand hat Ihr Passwort und danach falsche Codes eingegeben. Wenn Sie das nicht waren, nutzen Sie jetzt „Passwort vergessen?“ auf der Anmeldeseite.

deleted-subject = { $service }: Ihr Konto wurde gelöscht
deleted-text = Wenn Sie es nicht gelöscht haben, wenden Sie sich sofort an uns.
