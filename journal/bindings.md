# Bindings for Python, Kotlin, Java and Swift

## Decision

UniFFI generates all four from one crate, `splitpass-ffi`, so the client and the verifier exist once. No other generator was compared, and
the cost of a call was not measured. The Swift files have never been compiled.

## Loading JNA in the tests

The tests unpack Debian's JNA, which keeps its native part outside the archive under another name.

| JVM options | Result |
|---|---|
| `jna.boot.library.path` | Fails: Debian's build searches only its fixed directories |
| Also `jna.boot.library.name=jnidispatch.system` | Fails in the same way |
| That name, `jna.nosys=false` and `java.library.path` | Works; chosen |
