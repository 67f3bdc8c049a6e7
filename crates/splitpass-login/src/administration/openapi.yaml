openapi: 3.1.0
info:
  title: Administration of the Splitpass login service
  version: "1"
  description: >-
    `POST /v1/NAME` runs the command `splitpass-login NAME`, and returns what that prints with
    `--json`. Each operation names the lowest role that may call it: `reader`, `support` or
    `administrator`. Responses may gain members.
security:
  - token: []
paths:
  /v1/show-account:
    post:
      operationId: showAccount
      summary: Find an account, with its latest 20 sessions and events of each kind
      x-role: reader
      requestBody: { $ref: "#/components/requestBodies/AccountQuery" }
      responses:
        "200":
          description: The account
          content: { application/json: { schema: { $ref: "#/components/schemas/Account" } } }
        default: { $ref: "#/components/responses/Error" }
  /v1/export-account:
    post:
      operationId: exportAccount
      summary: Return an account with all of its sessions and events
      x-role: reader
      requestBody: { $ref: "#/components/requestBodies/AccountQuery" }
      responses:
        "200":
          description: The account
          content: { application/json: { schema: { $ref: "#/components/schemas/Account" } } }
        default: { $ref: "#/components/responses/Error" }
  /v1/suspend-account:
    post:
      operationId: suspendAccount
      summary: Refuse an account's logins, and end its sessions and links
      x-role: support
      requestBody: { $ref: "#/components/requestBodies/AccountQuery" }
      responses:
        "200": { $ref: "#/components/responses/Change" }
        default: { $ref: "#/components/responses/Error" }
  /v1/resume-account:
    post:
      operationId: resumeAccount
      summary: Allow an account's logins again
      x-role: support
      requestBody: { $ref: "#/components/requestBodies/AccountQuery" }
      responses:
        "200": { $ref: "#/components/responses/Change" }
        default: { $ref: "#/components/responses/Error" }
  /v1/end-sessions:
    post:
      operationId: endSessions
      summary: Log an account out everywhere
      x-role: support
      requestBody: { $ref: "#/components/requestBodies/AccountQuery" }
      responses:
        "200": { $ref: "#/components/responses/Change" }
        default: { $ref: "#/components/responses/Error" }
  /v1/set-address:
    post:
      operationId: setAddress
      summary: Change the address of a user who has lost the mailbox
      x-role: support
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              required: [account, email]
              additionalProperties: false
              properties:
                account: { type: string }
                by: { $ref: "#/components/schemas/IdentifierKind" }
                email: { type: string, description: The new address }
      responses:
        "200": { $ref: "#/components/responses/Change" }
        default: { $ref: "#/components/responses/Error" }
  /v1/remove-factors:
    post:
      operationId: removeFactors
      summary: Remove all second factors of a user who has lost them
      x-role: support
      requestBody: { $ref: "#/components/requestBodies/AccountQuery" }
      responses:
        "200": { $ref: "#/components/responses/Change" }
        default: { $ref: "#/components/responses/Error" }
  /v1/erase-account:
    post:
      operationId: eraseAccount
      summary: Delete an account with its sessions, factors and events
      x-role: administrator
      requestBody: { $ref: "#/components/requestBodies/AccountQuery" }
      responses:
        "200": { $ref: "#/components/responses/Change" }
        default: { $ref: "#/components/responses/Error" }
  /v1/require-new-password:
    post:
      operationId: requireNewPassword
      summary: End an account's sessions, and refuse its password until a link sets a new one
      x-role: support
      requestBody: { $ref: "#/components/requestBodies/AccountQuery" }
      responses:
        "200": { $ref: "#/components/responses/Change" }
        default: { $ref: "#/components/responses/Error" }
  /v1/require-new-passwords-by-list:
    post:
      operationId: requireNewPasswordsByList
      summary: Require a new password of each account in a file
      x-role: administrator
      parameters:
        - name: changed_before
          in: query
          description: Spares the accounts whose password was set at this time or later
          schema: { $ref: "#/components/schemas/PastTime" }
        - name: dry_run
          in: query
          schema: { type: boolean, default: false }
      requestBody:
        required: true
        description: >-
          Up to 256 MiB. One address on each line, or CSV with the column `sub`,
          `audit_account_id`, `pseudonym` or `email`.
        content: { text/csv: { schema: { type: string } } }
      responses:
        "200":
          description: All valid rows have been processed
          content:
            application/json:
              schema:
                allOf:
                  - $ref: "#/components/schemas/FlagCounts"
                  - $ref: "#/components/schemas/Rejections"
                  - type: object
                    required: [column, unknown_count, unknown_lines]
                    properties:
                      column: { type: string, description: The column that was read }
                      unknown_count: { type: integer, description: Identifiers of no account }
                      unknown_lines: { type: array, maxItems: 100, items: { type: integer } }
        default: { $ref: "#/components/responses/Error" }
  /v1/require-new-passwords-by-date:
    post:
      operationId: requireNewPasswordsByDate
      summary: Require a new password of each account whose password is older than a time
      x-role: administrator
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              required: [changed_before]
              additionalProperties: false
              properties:
                changed_before: { $ref: "#/components/schemas/PastTime" }
                dry_run: { type: boolean, default: false }
      responses:
        "200":
          description: All accounts have been processed
          content: { application/json: { schema: { $ref: "#/components/schemas/FlagCounts" } } }
        default: { $ref: "#/components/responses/Error" }
  /v1/import-users:
    post:
      operationId: importUsers
      summary: Add the users of a file with the columns id and email
      x-role: administrator
      parameters:
        - name: ignore_columns
          in: query
          description: Comma-separated names of columns to treat as absent
          schema: { type: string }
      requestBody:
        required: true
        description: Up to 256 MiB of CSV, JSON or JSON Lines
        content: { application/octet-stream: { schema: { type: string } } }
      responses:
        "200":
          description: All valid rows have been processed
          content:
            application/json:
              schema:
                allOf:
                  - $ref: "#/components/schemas/Rejections"
                  - type: object
                    required: [added_count, existing_count]
                    properties:
                      added_count: { type: integer }
                      existing_count: { type: integer }
        default: { $ref: "#/components/responses/Error" }
  /v1/list-clients:
    post:
      operationId: listClients
      summary: Return the clients' metadata, without secrets
      x-role: reader
      responses:
        "200":
          description: All clients
          content:
            application/json:
              schema:
                type: object
                required: [clients]
                properties:
                  clients:
                    type: array
                    items:
                      type: object
                      required: [source, metadata]
                      properties:
                        source: { enum: [file, database] }
                        metadata: { $ref: "#/components/schemas/Client" }
        default: { $ref: "#/components/responses/Error" }
  /v1/set-client:
    post:
      operationId: setClient
      summary: Add or replace a client, which every instance serves within about a second
      x-role: administrator
      requestBody:
        required: true
        content: { application/json: { schema: { $ref: "#/components/schemas/Client" } } }
      responses:
        "200": { $ref: "#/components/responses/ClientChange" }
        default: { $ref: "#/components/responses/Error" }
  /v1/remove-client:
    post:
      operationId: removeClient
      summary: Remove a client that set-client has added
      x-role: administrator
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              required: [client_id]
              additionalProperties: false
              properties:
                client_id: { type: string }
      responses:
        "200": { $ref: "#/components/responses/ClientChange" }
        default: { $ref: "#/components/responses/Error" }
  /v1/list-audit-entries:
    post:
      operationId: listAuditEntries
      summary: Return up to 500 calls and commands, the newest first
      x-role: administrator
      requestBody:
        content:
          application/json:
            schema:
              type: object
              additionalProperties: false
              properties:
                before: { type: string, description: The `next` of the previous page }
      responses:
        "200":
          description: One page
          content:
            application/json:
              schema:
                type: object
                required: [entries, next]
                properties:
                  entries: { type: array, items: { $ref: "#/components/schemas/AuditEntry" } }
                  next: { type: [string, "null"] }
        default: { $ref: "#/components/responses/Error" }
webhooks:
  events:
    post:
      operationId: receiveEvents
      summary: Up to 200 events, at least once, signed as Standard Webhooks specifies
      security: []
      parameters:
        - { name: webhook-id, in: header, required: true, schema: { type: string } }
        - { name: webhook-timestamp, in: header, required: true, schema: { type: string } }
        - { name: webhook-signature, in: header, required: true, schema: { type: string } }
      requestBody:
        required: true
        content: { application/json: { schema: { $ref: "#/components/schemas/Message" } } }
      responses:
        2XX: { description: "Any other status, or none within 15 s, causes a retry" }
components:
  securitySchemes:
    token: { type: http, scheme: bearer, description: From `splitpass-login create-token` }
  requestBodies:
    AccountQuery:
      required: true
      content:
        application/json:
          schema:
            type: object
            required: [account]
            additionalProperties: false
            properties:
              account: { type: string }
              by: { $ref: "#/components/schemas/IdentifierKind" }
  responses:
    Change:
      description: The change is committed
      content:
        application/json:
          schema:
            type: object
            required: [result, subject, email]
            properties:
              result: { type: string, description: The type of its event }
              subject: { type: string, description: The account's `sub` }
              email: { type: string }
              warning: { type: string, description: What the operators have not done }
    ClientChange:
      description: The change is committed
      content:
        application/json:
          schema:
            type: object
            required: [result, client_id]
            properties:
              result: { enum: [added, replaced, removed] }
              client_id: { type: string }
              client_secret:
                type: string
                description: Present once, if the client needs a secret and has had none
    Error:
      description: >-
        The status is 400, 401, 403, 404, 409, 413 or 500, in the order of the codes. After a 500
        the change may have been made, and the call can be repeated.
      content:
        application/json:
          schema:
            type: object
            required: [code, message]
            properties:
              code:
                enum: [invalid_request, unauthorized, forbidden, not_found, conflict, too_large, internal_error]
              message: { type: string }
  schemas:
    IdentifierKind:
      description: The kind of `account`. The last two need a scan of all accounts.
      enum: [email, sub, pseudonym, audit_account_id]
      default: email
    Time: { type: string, format: date-time }
    PastTime:
      type: string
      description: A time with its offset, or a date for the start of that day in UTC
      examples: ["2026-12-31T18:00:00Z", "2026-12-31"]
    Account:
      type: object
      required:
        [email, subject, pseudonym, username, audit_account_id, state, email_verified,
         recovery_code_saved, password_time, provider_reset_time, new_password_required, language,
         factors, sessions, offline_grants, logins, failures, links, changes]
      properties:
        email: { type: string }
        subject: { type: string, description: The `sub` of OpenID Connect }
        pseudonym: { type: string, description: Stands for the account in the log }
        username: { type: string, description: The opaque name in the cluster }
        audit_account_id: { type: string, description: The account in the operators' logs }
        state: { enum: [active, suspended, imported, signing_up] }
        email_verified: { type: boolean }
        recovery_code_saved: { type: boolean }
        password_time:
          type: [string, "null"]
          format: date-time
          description: When the password was set, if that is known
        provider_reset_time:
          type: [string, "null"]
          format: date-time
          description: When the service first saw the last reset by a ticket
        new_password_required: { type: boolean }
        language: { type: [string, "null"], description: The language of its notices }
        factors: { type: array, items: { $ref: "#/components/schemas/Factor" } }
        sessions: { type: array, items: { $ref: "#/components/schemas/Session" } }
        offline_grants: { type: array, items: { $ref: "#/components/schemas/OfflineGrant" } }
        logins: { $ref: "#/components/schemas/History" }
        failures: { $ref: "#/components/schemas/History" }
        links: { $ref: "#/components/schemas/History" }
        changes: { $ref: "#/components/schemas/History" }
    Factor:
      type: object
      required: [time, kind, name, last_use_time, unused_code_count]
      properties:
        time: { $ref: "#/components/schemas/Time" }
        kind: { type: string }
        name: { type: string }
        last_use_time: { type: [string, "null"], format: date-time }
        unused_code_count: { type: [integer, "null"], description: Of backup codes }
    Session:
      type: object
      required: [time, source, applications]
      properties:
        time: { $ref: "#/components/schemas/Time" }
        source: { type: string }
        applications: { type: array, items: { type: string } }
    OfflineGrant:
      type: object
      required: [time, source, client_id, refresh_time, expiry_time]
      properties:
        time: { $ref: "#/components/schemas/Time" }
        source: { type: string }
        client_id: { type: string }
        refresh_time: { type: [string, "null"], format: date-time }
        expiry_time: { $ref: "#/components/schemas/Time" }
    History:
      type: array
      items: { $ref: "#/components/schemas/Event" }
    Event:
      type: object
      required: [time, type, source, client_id]
      properties:
        time: { $ref: "#/components/schemas/Time" }
        type: { type: string, examples: [login, password_changed, deleted] }
        source: { type: string, description: "An IP address, or `support`" }
        client_id: { type: [string, "null"], description: The client for which the user acted }
    Message:
      type: object
      required: [type, timestamp, data]
      properties:
        type: { const: account.events }
        timestamp: { $ref: "#/components/schemas/Time" }
        data:
          type: object
          required: [events]
          properties:
            events:
              type: array
              maxItems: 200
              items:
                allOf:
                  - $ref: "#/components/schemas/Event"
                  - type: object
                    required: [id, sub, pseudonym]
                    properties:
                      id: { type: string, description: The same in each repetition }
                      sub: { type: string }
                      pseudonym: { type: string }
    FlagCounts:
      type: object
      required: [dry_run, flagged_count, skipped_count]
      properties:
        dry_run: { type: boolean }
        flagged_count: { type: integer }
        skipped_count:
          type: integer
          description: Accounts that were flagged before, or have a newer password or none
    Rejections:
      type: object
      required: [rejected_count, rejections]
      properties:
        rejected_count: { type: integer, description: Invalid rows }
        rejections:
          type: array
          maxItems: 100
          items:
            type: object
            required: [line, reason]
            properties:
              line: { type: integer }
              reason: { type: string }
    Client:
      type: object
      description: Client metadata, as in the key `clients` of `login.json`
      required: [client_id]
      additionalProperties: true
      properties:
        client_id: { type: string, minLength: 1 }
    AuditEntry:
      type: object
      required: [id, time, actor, source, operation, target, result]
      properties:
        id: { type: string }
        time: { $ref: "#/components/schemas/Time" }
        actor: { type: string, description: "The token's name, or the command's user" }
        source: { type: string, description: "An IP address, or `command`" }
        operation: { type: string }
        target:
          type: [string, "null"]
          description: A pseudonym, a `client_id`, or a selection's time and `dry_run`
        result:
          type: [string, "null"]
          description: "`ok` or an error's code. It is null during the call, and after a crash."
