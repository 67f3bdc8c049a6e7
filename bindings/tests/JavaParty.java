import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HexFormat;
import splitpass.AccountKey;
import splitpass.Client;
import splitpass.ClientOptions;
import splitpass.ExpiringStore;
import splitpass.Session;
import splitpass.SplitpassException;
import splitpass.Verifier;
import splitpass.VerifierOptions;

/** A device and a back end in Java. test_bindings.py describes the commands. */
final class JavaParty {
  /** The process verifies one login, which has no challenge. */
  private static final class EmptyStore implements ExpiringStore {
    @Override
    public boolean add(String key, String value, long lifetimeMs) {
      return true;
    }

    @Override
    public String get(String key) {
      return null;
    }

    @Override
    public boolean delete(String key) {
      return false;
    }
  }

  public static void main(String[] arguments) throws Exception {
    String cluster = Files.readString(Path.of("cluster/cluster.json"));
    String key = Files.readString(Path.of("cluster/application.key"));
    String audience = arguments[0].equals("key") ? arguments[3] : "default";
    try (Client client = new Client(cluster, new ClientOptions(audience, null, null, 60_000));
        Verifier verifier = new Verifier(cluster, new VerifierOptions("default", key, null, 60_000), new EmptyStore())) {
      switch (arguments[0]) {
        case "register" -> client.register(arguments[1], arguments[2], null);
        case "login" -> {
          Session session = client.login(arguments[1], arguments[2], null, null, null);
          System.out.println(HexFormat.of().formatHex(session.getSessionKey()) + " " + session.getLogin());
        }
        case "key" -> {
          AccountKey current = client.loginWithAccountKey(arguments[1], arguments[2], arguments[4], null, null).getCurrent();
          System.out.println(HexFormat.of().formatHex(current.exposeSecret()) + " " + current.getKeyId());
        }
        default -> System.out.println(HexFormat.of().formatHex(verifier.verify(arguments[1], null).getSessionKey()));
      }
    } catch (SplitpassException.InvalidCredentials exception) {
      System.out.println("invalid_credentials");
    }
  }
}
