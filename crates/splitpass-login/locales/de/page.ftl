### Translated from English by a language model. No native speaker has reviewed it.

## Shared

javascript-required = Diese Seite braucht JavaScript, weil Ihr Passwort geprüft wird, ohne gesendet zu werden.
document-title = { $title } – { $service }
working = Bitte warten
log-in = Anmelden
log-out = Abmelden
continue = Weiter
cancel = Abbrechen
go-back = Zurück
try-again = Erneut versuchen
back-to-account = Zurück zu Ihrem Konto
go-to-account = Zu Ihrem Konto
close-page = Sie können diese Seite schließen.
send-link = Link senden
set-password = Passwort festlegen
address-label = E-Mail-Adresse
password-label = Passwort
new-password-label = Neues Passwort
new-password-hint = Gut sind einige Wörter, die nichts miteinander zu tun haben.
show-password = Zeigen
hide-password = Verbergen
recovery-code-label = Wiederherstellungscode

## Login, sign-up and logout

forgot-password = Passwort vergessen?
forgot-password-text = Wir senden Ihnen einen Link, mit dem Sie ein neues wählen.
sign-up = Konto erstellen
sign-up-text = Wir senden Ihnen einen Link, um Ihre Adresse zu bestätigen. Danach wählen Sie ein Passwort.
sign-up-has-account = Ich habe bereits ein Konto
back-to-login = Zurück zur Anmeldung
recover-link = Meinen Wiederherstellungscode verwenden
recover-title = Wiederherstellungscode verwenden
recover-by-mail = Stattdessen einen Link senden
suspended-title = Dieses Konto ist gesperrt
suspended-text = Wenden Sie sich dann an den Support.
request-reset-title = Vom Support zurücksetzen lassen
request-reset-text = Nutzen Sie diese Seite, wenn Sie sowohl Ihr Passwort als auch Ihren Wiederherstellungscode verloren haben.
request-reset-button = Rücksetzschlüssel erstellen
reset-key-title = Senden Sie Ihren Rücksetzschlüssel an den Support
reset-key-save-code = Speichern Sie zuerst diesen neuen Wiederherstellungscode. Zeigen Sie ihn niemandem, auch nicht dem Support.
reset-key-send = Senden Sie dem Support dann diesen Rücksetzschlüssel. Er ist nicht geheim.
reset-key-next = Sobald der Support ihn bestätigt hat, { $link }.
reset-key-next-link = verwenden Sie den neuen Code
confirmation-title = Bestätigen Sie, dass Sie es sind
confirmation-text = Für diesen Schritt brauchen Sie einen Link, den wir an { $email } senden.
new-password-required-title = Sie brauchen ein neues Passwort
new-password-required-text = Andere kennen möglicherweise Ihr Passwort. Wählen Sie zum Schutz Ihres Kontos ein neues, mit einem Link, den wir an { $email } senden.
choose-new-password = Neues Passwort wählen
unsupported-password-text = Ihr Passwort ist richtig, hat aber eine Länge oder ein Zeichen, das wir nicht mehr unterstützen.
throttled-title = Zu viele falsche Passwörter
throttled-text = Jemand hat zu viele Passwörter für { $email } ausprobiert. Um sich in diesem Browser anzumelden, bestätigen Sie, dass das Konto Ihnen gehört. Das ist nach jeder Passwortänderung einmal pro Browser nötig.
throttled-send-link = Link an mich senden
throttled-use-code = Code verwenden
throttled-wrong-code = Der Wiederherstellungscode ist falsch, oder seine Versuche sind aufgebraucht. Prüfen Sie ihn, oder fordern Sie einen Link an.
throttled-wrong-password = Das Passwort war falsch. Laden Sie die Seite neu, um es erneut einzugeben.
logout-title = Abmelden?
logout-cancel = Angemeldet bleiben
logged-out-title = Sie sind abgemeldet

## Links

mail-sent-title = Sehen Sie in Ihr Postfach
mail-sent-text = Wir haben einen Link an { $email } gesendet. Öffnen Sie ihn innerhalb einer Stunde in diesem Browser.
mail-sent-hint = Wenn Sie mehrere angefordert haben, gilt jeder Link der letzten Stunde.
link-checking = Ihr Link wird geprüft
link-unchecked = Ihr Link konnte nicht geprüft werden
link-invalid = Dieser Link hat nicht funktioniert
link-get-new = Neuen Link anfordern
link-choose-password = Passwort wählen
link-create-account = Konto anlegen
link-log-in-instead = Stattdessen anmelden
link-no-recovery-code = Ich habe keinen Wiederherstellungscode
link-confirm-address = Bestätigen Sie Ihre neue Adresse
link-use-address = Diese Adresse verwenden
link-enter-password = Geben Sie Ihr Passwort ein
link-completed-password = Ihr Passwort wurde bei einem früheren Versuch festgelegt.
link-completed-login = Ein früherer Versuch hat bestätigt, dass Sie es sind.
link-completed-address = Ihre Adresse wurde bei einem früheren Versuch geändert.
link-completed-next = { $state } Geben Sie zur Anmeldung das Passwort dieses Versuchs ein.

## Recovery codes

code-title = Speichern Sie Ihren Wiederherstellungscode
code-text = Mit ihm wählen Sie ein neues Passwort, wenn Sie Ihres vergessen. Halten Sie ihn geheim, und bewahren Sie ihn getrennt von Ihrem Passwort auf. Frühere Codes gelten nicht mehr.
code-saved = Ich habe ihn gespeichert
code-download = Als Datei herunterladen
code-file = Wiederherstellungscode bei { $host }
code-file-with-address = Wiederherstellungscode von { $email } bei { $host }
code-new = Speichern Sie diesen neuen Wiederherstellungscode. Frühere gelten nicht mehr.
code-may-be-replaced = Ein späterer Versuch hat diesen Wiederherstellungscode möglicherweise ersetzt. Behalten Sie ihn, bis diese Seite einen neueren zeigt.
code-outcome-unknown = Ein neuer Wiederherstellungscode wurde angefordert, und es ist unklar, ob er erstellt wurde. Ein früherer Code gilt möglicherweise nicht mehr.
code-unconfirmed = Sie haben nicht bestätigt, dass Sie Ihren Wiederherstellungscode gespeichert haben.
code-missing-title = Haben Sie Ihren Wiederherstellungscode?
code-missing-text = Diese Seite kann den Code nicht anzeigen.
code-missing-confirm = Ich habe ihn
code-missing-create = Neuen Code erstellen
code-missing-postpone = Nächstes Mal fragen

## The account

account-title = Ihr Konto
account-text = Sie sind als { $email } angemeldet.
account-continue = Weiter zu { $application }
account-log-out-everywhere = Überall abmelden
change-password-title = Ihr Passwort ändern
change-password-current = Aktuelles Passwort
change-password-button = Passwort ändern
change-password-done-title = Ihr Passwort wurde geändert
change-password-done-text = Alle Ihre anderen Sitzungen wurden beendet. Ihr Wiederherstellungscode bleibt derselbe.
change-address-title = Ihre E-Mail-Adresse ändern
change-address-text = Die Änderung gilt, sobald Sie den Link öffnen, den wir an die neue Adresse senden.
change-address-label = Neue E-Mail-Adresse
change-code-title = Neuen Wiederherstellungscode erstellen
change-code-text = Ihr aktueller Code wird dann ungültig.
change-code-button = Code erstellen
delete-title = Ihr Konto löschen
delete-text = Das lässt sich nicht rückgängig machen. Sie verlieren den Zugang zu allen Anwendungen, die dieses Konto nutzen.
delete-button = Konto löschen
delete-done-title = Ihr Konto wurde gelöscht

## Sessions and applications

sessions-title = Ihre Sitzungen und Anwendungen
sessions-browsers = Browser
sessions-this-browser = Dieser Browser
sessions-other-browser = Anderer Browser
sessions-used-with = Verwendet mit { $applications }
sessions-grants = Anwendungen, die angemeldet bleiben
sessions-no-grants = Keine Anwendung behält nach Ihrer Abmeldung Zugriff.
sessions-renewal-time = Zuletzt verlängert: { $time }
sessions-expiry-time = Läuft ab: { $time }
sessions-login-time = Angemeldet: { $time }
sessions-source = IP-Adresse: { $source }
sessions-end-grant = Zugriff beenden
sessions-truncated = Ältere Einträge werden nicht angezeigt. Wenn Sie sich überall abmelden, enden auch diese.
resets-title = Zurücksetzungen des Passworts
resets-none = { $service } hat Ihr Passwort nie zurückgesetzt.
resets-last = Zuletzt von { $service } zurückgesetzt: { $time }.
resets-date-unknown = Datum unbekannt
resets-is-current = Dabei wurde Ihr aktuelles Passwort festgelegt.
resets-is-replaced = Ihr Passwort wurde seitdem geändert.
resets-hint = Auch das Zurücksetzen per E-Mail-Link zählt dazu. Wenn Sie es nicht veranlasst haben, wenden Sie sich an den Support.
consent-title = Weiter zu { $application }?
consent-text = Die Anwendung bleibt als { $email } angemeldet, auch wenn Sie sich in diesem Browser abmelden. Fahren Sie nur fort, wenn Sie sie gerade geöffnet haben.

## Second factors

factors-title = Zweite Faktoren
factors-text = Für jede Anmeldung brauchen Sie Ihr Passwort und einen dieser Faktoren.
factors-none = Mit einem zweiten Faktor öffnet Ihr Passwort allein Ihr Konto nicht mehr.
factor-passkey = Passkey oder Sicherheitsschlüssel
factor-totp = Authenticator-App
factor-backup-codes = Ersatzcodes
factor-unused-count = Unbenutzt: { $count }.
factor-creation-date = Hinzugefügt am { $date }.
factor-use-date = Zuletzt verwendet am { $date }.
factor-remove = { $name } entfernen
factor-removal-title = Diesen Faktor entfernen?
factor-removal-text = Alle Ihre anderen Sitzungen werden beendet.
factor-removal-last = Ihre Ersatzcodes entfallen mit ihm, und zur Anmeldung genügt dann Ihr Passwort.
factor-removal-confirm = Entfernen
factor-removal-cancel = Behalten
factor-add = Hinzufügen
factor-name-label = Name
factor-name-hint = Optional. Damit unterscheiden Sie Ihre Faktoren.
fresh-login-title = Erneut anmelden
fresh-login-text = Um Ihre zweiten Faktoren zu ändern, müssen Sie sich erneut anmelden.
step-up-cancel = Anmeldung abbrechen
step-up-passkey-title = Verwenden Sie Ihren Passkey
step-up-passkey-text = Diese Anwendung verlangt einen Passkey oder einen Sicherheitsschlüssel.
step-up-add-title = Zweiten Faktor hinzufügen
step-up-add-text = Diese Anwendung verlangt neben Ihrem Passwort einen zweiten Faktor.
passkey-add = Passkey oder Sicherheitsschlüssel hinzufügen
passkey-add-text = Ihr Browser fragt, wo er gespeichert werden soll.
passkey-use = Passkey oder Sicherheitsschlüssel verwenden
passkey-unsupported = Dieser Browser unterstützt keine Passkeys.
passkey-exists = Ihr Konto hat auf diesem Gerät oder Schlüssel bereits einen Passkey.
passkey-no-answer = Kein Passkey oder Sicherheitsschlüssel hat geantwortet. Versuchen Sie es erneut.
totp-add = Authenticator-App hinzufügen
totp-add-text = Scannen Sie dieses Bild mit der App, oder geben Sie den Schlüssel darunter ein.
totp-image = QR-Code
totp-open-app = App auf diesem Gerät öffnen
totp-label = Code aus Ihrer Authenticator-App
backup-codes-create = Neue Ersatzcodes erstellen
backup-codes-title = Speichern Sie Ihre Ersatzcodes
backup-codes-text = Jeder ersetzt Ihren zweiten Faktor für eine Anmeldung. Bewahren Sie sie getrennt von Ihrem Passwort auf. Diese Seite zeigt sie nur einmal, und frühere gelten nicht mehr.
backup-codes-download = Als Datei herunterladen
backup-codes-file = Ersatzcodes von { $email } bei { $host }
backup-codes-saved = Ich habe sie gespeichert
backup-code-choose = Ich möchte einen Ersatzcode verwenden
backup-code-use = Ersatzcode verwenden
backup-code-label = Ersatzcode
second-factor-title = Verwenden Sie Ihren zweiten Faktor
second-factor-lost = Wenn Sie alle Faktoren und Ersatzcodes verloren haben, wenden Sie sich an den Support.

## The state in which a failure has left a flow

interrupted = { $state } { $cause } Senden Sie das Formular zum Abschließen erneut.
cause-limit = Es gab zu viele Versuche. Warten Sie daher { $delay }.
cause-failure = Die Verbindung oder der Dienst ist ausgefallen.
cause-changed-elsewhere = Es gilt nicht mehr, weil das Konto soeben an anderer Stelle geändert wurde.
cause-link-ended = Dieser Link gilt aber nicht mehr, und ein anderer hat das Passwort möglicherweise ersetzt.
delay-unknown = einige Minuten
delay-minutes =
    { $count ->
        [one] eine Minute
       *[other] { $count } Minuten
    }
retry-later = Warten Sie { $delay }, und versuchen Sie es dann erneut.
retry-later-or = Warten Sie { $delay }, oder { $alternative }.
alternative-reset = wählen Sie mit „Passwort vergessen?“ ein neues
alternative-browser = öffnen Sie diesen Link in dem Browser, in dem Sie ihn angefordert haben
state-password-set = Ihr Passwort wurde festgelegt.
state-password-may-be-set = Ihr Passwort wurde möglicherweise festgelegt.
state-password-changed = Ihr Passwort wurde geändert.
state-password-may-be-changed = Ihr Passwort wurde möglicherweise geändert.
state-password-exists = Dieses Konto hat bereits ein Passwort.
state-may-be-logged-in = Sie sind möglicherweise noch angemeldet.
state-may-have-succeeded = Ein früherer Versuch war möglicherweise erfolgreich.
state-code-may-be-replaced = Ihr Wiederherstellungscode wurde möglicherweise ersetzt.
state-may-be-deleted = Ihr Konto wurde möglicherweise gelöscht.
state-link-may-be-unsent = Der Link wurde möglicherweise nicht gesendet.
state-address-may-be-changed = Ihre Adresse wurde möglicherweise geändert.
state-backup-codes-may-be-replaced = Ihre früheren Ersatzcodes gelten möglicherweise nicht mehr.
state-factor-may-be-added = Der Faktor wurde möglicherweise hinzugefügt. Behalten Sie ihn daher.
state-code-may-be-used = Ein eingegebener Code ist möglicherweise verbraucht. Dann brauchen Sie einen anderen.

## Errors

error-network = Der Dienst ist nicht erreichbar. Prüfen Sie Ihre Verbindung, und versuchen Sie es erneut.
error-hourly-cap = Der Dienst hat sein Stundenlimit für diesen Schritt erreicht, und nichts wurde geändert. Warten Sie { $delay }, und nehmen Sie einen neuen Link, falls dieser dann abgelaufen ist. Oder verwenden Sie jetzt Ihren Wiederherstellungscode.
error-invalid-request = Die Anfrage war ungültig. Prüfen Sie Ihre Eingaben.
error-invalid-input = Prüfen Sie Ihre Eingaben.
error-invalid-address = Geben Sie eine E-Mail-Adresse ein, etwa name@example.com.
error-invalid-credentials = Die Adresse oder das Passwort ist falsch.
error-login-required = Ihre Sitzung ist beendet. Laden Sie die Seite neu, um sich anzumelden.
error-logged-out = Sie wurden während dieser Anmeldung abgemeldet. Melden Sie sich erneut an.
error-forbidden-origin = Öffnen Sie diese Seite unter der eigenen Adresse des Dienstes.
error-cookies-required = Erlauben Sie Cookies für diese Website, und laden Sie die Seite neu.
error-link-required = Dieser Schritt erfordert eine Bestätigung per E-Mail. Laden Sie die Seite neu, um eine zu erhalten.
error-challenge-required = Zuerst ist eine Prüfung nötig. Sie werden dorthin weitergeleitet.
error-new-password-required = Sie brauchen ein neues Passwort. Wählen Sie eines mit „Passwort vergessen?“.
error-not-granted = Das bietet dieser Dienst nicht an.
error-suspended = Dieses Konto ist gesperrt. Wenden Sie sich an den Support.
error-invalid-link = Dieser Link ist abgelaufen oder wurde bereits verwendet.
error-link-claimed = Ein anderer Browser verwendet diesen Link bereits. Fahren Sie dort fort, oder fordern Sie einen neuen Link an.
error-too-many-links = Für diese Adresse wurden zu viele Links angefordert. Versuchen Sie es in einer Stunde erneut.
error-address-taken = Zu dieser Adresse gibt es bereits ein Konto.
error-address-unchanged = Ihr Konto hat diese Adresse bereits.
error-address-double-dot = Eine Adresse darf keine zwei Punkte hintereinander enthalten.
error-address-outer-dot = Eine Adresse darf am Anfang, am Ende und neben dem @ keinen Punkt haben.
error-address-length = Der Teil vor dem @ ist zu lang.
error-address-domain = Der Teil nach dem @ muss eine Domain sein, etwa example.com.
error-code-replaced = Ein neuerer Wiederherstellungscode hat diesen ersetzt. Speichern Sie stattdessen den neueren.
error-wrong-code = Der Code ist falsch oder wurde bereits verwendet.
error-wrong-passkey = Dieser Passkey oder Sicherheitsschlüssel wurde nicht akzeptiert.
error-codes-limited = Es gab zu viele falsche Codes. Verwenden Sie eine andere Art von Faktor, oder versuchen Sie es später erneut.
error-ceremony-expired = Dieser Schritt ist abgelaufen. Laden Sie die Seite neu, um von vorn zu beginnen.
error-fresh-login-required = Für diesen Schritt müssen Sie sich erneut anmelden. Laden Sie die Seite neu.
error-factor-required = Dieser Dienst verlangt einen zweiten Faktor. Fügen Sie zuerst einen anderen hinzu.
error-too-many-factors = Sie haben zu viele Faktoren. Entfernen Sie zuerst einen.
error-throttled = Für dieses Konto gab es zu viele falsche Passwörter.
error-rate-limited = Aus Ihrem Netzwerk kamen zu viele Anfragen. Versuchen Sie es später erneut.
error-internal = Im Dienst ist ein Fehler aufgetreten. Versuchen Sie es erneut.
error-unavailable = Der Dienst ist vorübergehend nicht verfügbar. Versuchen Sie es in einer Minute erneut.
error-outcome-unknown = Der Dienst hat diesen Schritt nicht bestätigt. Senden Sie dieselben Eingaben erneut.
error-conflict = Das Konto wurde gleichzeitig an anderer Stelle geändert. Versuchen Sie es erneut.
error-wrong-password = Das Passwort ist falsch.
error-wrong-current-password = Das aktuelle Passwort ist falsch.
error-wrong-recovery-code = Die Adresse oder der Wiederherstellungscode ist falsch.
error-password-exists = Sie haben bereits ein Passwort gewählt. Geben Sie dieses ein, oder ein neues zusammen mit dem Wiederherstellungscode.
error-other-password-exists = Sie haben bereits ein anderes Passwort gewählt. Melden Sie sich damit an.
error-password-is-address = Wählen Sie ein anderes Passwort als Ihre E-Mail-Adresse.
error-password-unchanged = Wählen Sie ein anderes Passwort als Ihr aktuelles.
error-password-breached = Dieses Passwort ist in einem Datenleck aufgetaucht. Wählen Sie ein anderes.
error-password-unchecked = Das Passwort konnte nicht geprüft werden. Versuchen Sie es in einer Minute erneut.
error-password-not-set = Das Passwort konnte nicht festgelegt werden. Versuchen Sie es erneut.
error-recovery-code-required = Dieser Schritt erfordert Ihren Wiederherstellungscode. Laden Sie die Seite neu.
error-recovery-needs-link = Dafür verlangt dieser Dienst eine Bestätigung per E-Mail.
error-recovery-code-used = Ein früherer Versuch hat diesen Wiederherstellungscode verbraucht. Geben Sie das Passwort dieses Versuchs oder den neuen Code ein.

## Entries that the client refuses. $reason is its own sentence, in English.

input-password-too-short = Das neue Passwort hat weniger als { $count } Zeichen.
input-weak-password = Das neue Passwort ist zu leicht zu erraten. Wählen Sie ein anderes.
input-invalid-password = Das Passwort ist leer, zu lang oder enthält ein unsichtbares oder nicht unterstütztes Zeichen.
input-malformed-recovery-code = Der Wiederherstellungscode muss aus 32 Buchstaben und Ziffern bestehen, Bindestriche nicht mitgezählt.
input-other = Prüfen Sie Ihre Eingaben. Details: { $reason }

## Pages that only report an error

failed-title = Diese Anfrage ist fehlgeschlagen
failed-malformed = Sie ist fehlerhaft oder zu groß.
failed-application = Kehren Sie zur Anwendung zurück, und versuchen Sie es erneut. Details: { $details }
rate-limited-title = Zu viele Anfragen
rate-limited-text = Aus Ihrem Netzwerk kamen zu viele Anfragen. Versuchen Sie es in einer Minute erneut.
unavailable-title = Vorübergehend nicht verfügbar
unavailable-text = Der Dienst hat ein Problem. Laden Sie diese Seite in einer Minute neu.
not-found-title = Seite nicht gefunden
not-found-text = Prüfen Sie die Adresse.
