// A device and a back end in Kotlin. test_bindings.py describes the commands.

import java.io.File
import splitpass.Client
import splitpass.ClientOptions
import splitpass.ExpiringStore
import splitpass.SplitpassException
import splitpass.Verifier
import splitpass.VerifierOptions

/** The process verifies one login, which has no challenge. */
private object EmptyStore : ExpiringStore {
    override fun add(key: String, value: String, lifetimeMs: Long) = true

    override fun get(key: String): String? = null

    override fun delete(key: String) = false
}

fun main(arguments: Array<String>) {
    val cluster = File("cluster/cluster.json").readText()
    val key = File("cluster/application.key").readText()
    val client = Client(cluster, ClientOptions(audience = arguments.getOrElse(3) { "default" }, timeoutMs = 60_000))
    val verifier = Verifier(cluster, VerifierOptions(applicationKey = key, timeoutMs = 60_000), EmptyStore)
    try {
        when (arguments[0]) {
            "register" -> client.register(arguments[1], arguments[2])
            "surrogate" -> client.login("\uD800", "password")
            "login" -> {
                val session = client.login(arguments[1], arguments[2])
                println("${session.sessionKey.toHexString()} ${session.login}")
            }
            "key" -> {
                val current = client.loginWithAccountKey(arguments[1], arguments[2], arguments[4]).current!!
                println("${current.exposeSecret().toHexString()} ${current.getKeyId()}")
            }
            else -> println(verifier.verify(arguments[1]).sessionKey.toHexString())
        }
    } catch (_: SplitpassException.InvalidCredentials) {
        println("invalid_credentials")
    } catch (_: SplitpassException.InvalidInput) {
        println("invalid_input")
    }
}
