# An audit log that can fail

## Problem

The log went through `tracing-appender` in blocking mode. That writer discards write errors, so a full disk lost lines silently. When
the file stalled and the queue filled, every thread that logged stopped, and the node with them.

## Options

| Option | Result |
|---|---|
| The same writer in lossy mode | No freeze, but it reports no write error and cannot say when a line is durable |
| Audit lines in the store's own log | Atomic with the action, but a second format, and a copier to the file that operators read |
| Every write waits for its line | A sync per write. A node must also adopt what three others decided, so it cannot refuse. |
| One writer thread with a bounded queue, and a sync on request | Chosen |

## Decision

Only actions that this operator decides by itself wait for their line: resets, approvals and administration. The line comes first, so a
line may record an action that then failed, and a second line says so. A reload does not wait, because it reopens the file and renews
certificates. Other lines stay queued while the file fails. Past 65,536 they are dropped and counted, which raises an alert.

`Environment::write_audit_event` takes a closure that emits a `tracing` event. A typed event would have needed a second formatter, and
would have bypassed the copy to the diagnostic log.
