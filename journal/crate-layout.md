# Splitting the protocol crate

## Problem

`splitpass-protocol` held the messages, the node and the client, so every verifier compiled Paxos. Its modules for writes and repair imported each other.

## Decision

The node and the client have crates of their own, and the tools moved to `tools/`. Records and their adoption form one module below login,
Paxos and repair. Heartbeats belong to ownership, so they got their own variant of the peer request. No other layout was built.

## What went wrong

The move, `db8fead`, was meant to change no behavior, but that variant changes the wire format. It also came after the fixes to logins and
writes. Its 712 tests passed, but 7 of the seeds 0 to 9,999 fail on it. Its parent was not run, so those failures cannot be assigned to the move or to the fixes.
