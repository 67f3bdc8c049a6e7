"""The installed wheel against a real cluster, and against the other installed packages.

A party is a function that runs one command and returns its output, or "invalid_credentials":

    register USERNAME PASSWORD
    login USERNAME PASSWORD      the session key in hexadecimal, a space, and the login's JSON
    verify LOGIN                 the session key in hexadecimal
    key USERNAME PASSWORD AUDIENCE CHALLENGE
                                 the account key in hexadecimal, a space, and its ID
"""

import json
import os
import pickle
import random
import re
import socket
import subprocess
import sys
import tempfile
import threading
import time
import unittest
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from contextlib import closing
from http.client import HTTPConnection
from pathlib import Path
from typing import Any

from splitpass import (
    AccountKey,
    AccountKeyStatus,
    Action,
    Client,
    ClientOptions,
    ErrorSubcode,
    ExpiringStore,
    SplitpassError,
    TicketIssuer,
    TicketSource,
    Verifier,
    VerifierOptions,
)

PASSWORD = "tulip anchor nin\u00e9"
NEW_PASSWORD = "granite violin seven"
TIMEOUT_MS = 60_000

# UniFFI attaches the subclasses at run time, where a type checker cannot see them.
ERRORS: Any = SplitpassError

Party = Callable[..., str]


def reserve_ports() -> int:
    """Returns the first of 63 ports that the repository's other tests do not use meanwhile."""
    while True:
        port = 20_000 + 64 * random.randrange(192)
        try:
            unittest.addModuleCleanup(socket.create_server(("127.0.0.1", port)).close)
        except OSError:
            continue
        return port + 1


def setUpModule() -> None:
    start_cluster("--dir=cluster", "--argon2=minimal")


def start_cluster(*options: str) -> None:
    start_server("are ready", "dev", *options, f"--base-port={reserve_ports()}")


def start_server(ready_text: str, *arguments: str) -> None:
    """Runs the program until the last test has ended, and waits until it prints `ready_text`."""
    with tempfile.NamedTemporaryFile(dir=".", delete=False) as log:
        process = subprocess.Popen(["./splitpass", *arguments], stdout=log, stderr=log)
    unittest.addModuleCleanup(process.communicate)
    unittest.addModuleCleanup(process.terminate)
    while ready_text not in (output := Path(log.name).read_text()):
        if process.poll() is not None:
            raise RuntimeError(f"splitpass {arguments[0]} exited before it was ready: {output}")
        time.sleep(0.025)


def read_file(name: str) -> str:
    return Path("cluster", name).read_text()


def count_records(config_path: Path) -> str:
    (address,) = re.findall(r'^metrics = "(.+)"', config_path.read_text(), re.MULTILINE)
    with closing(HTTPConnection(address, timeout=TIMEOUT_MS / 1000)) as connection:
        connection.request("GET", "/metrics")
        metrics = connection.getresponse().read().decode()
    return metrics.split("\nsplitpass_records ")[1].split()[0]


def wait_for_replication() -> None:
    """A registration ends at three operators. At any other, an early guess can cost two entries."""
    config_paths = [Path(f"cluster/operator-{index}/node-1/node.toml") for index in range(1, 6)]
    deadline = time.monotonic() + TIMEOUT_MS / 1000
    while len(set(map(count_records, config_paths))) > 1:
        if time.monotonic() > deadline:
            raise TimeoutError("the operators have different numbers of records")
        time.sleep(0.025)


def create_client(audience: str = "default") -> Client:
    """Returns a new device."""
    directory = tempfile.mkdtemp(dir=".")
    options = ClientOptions(audience=audience, state_directory=directory, timeout_ms=TIMEOUT_MS)
    return Client(read_file("cluster.json"), options)


def create_verifier(store: ExpiringStore | None = None) -> Verifier:
    options = VerifierOptions(application_key=read_file("application.key"), timeout_ms=TIMEOUT_MS)
    return Verifier(read_file("cluster.json"), options, store or DictionaryStore())


def format_key(key: AccountKey | None) -> str:
    assert key is not None
    return f"{key.expose_secret().hex()} {key.get_key_id()}"


def run_python(command: str, *values: str) -> str:
    try:
        if command == "key":
            username, password, audience, challenge = values
            login = create_client(audience).login_with_account_key(username, password, challenge)
            return format_key(login.current)
        if command == "verify":
            return create_verifier().verify(values[0]).session_key.hex()
        if command == "login":
            session = create_client().login(*values)
            return f"{session.session_key.hex()} {session.login}"
        create_client().register(*values)
        return ""
    except ERRORS.InvalidCredentials:
        return "invalid_credentials"


def run_program(command: str, *values: str) -> str:
    if command == "key":
        options = [values[0], "--password-stdin", "--account-key", f"--audience={values[2]}"]
        options.append(f"--application-public-key={json.loads(values[3])['publicKey']}")
        command, values = "login", values[:2]
    elif command == "verify":
        options = ["--application-key=cluster/application.key"]
    else:
        options = [values[0], "--password-stdin"]
    options += ["--cluster=cluster/cluster.json", "--json", "--timeout=60"]
    process = subprocess.run(
        ["./splitpass", command, *options], input=values[-1], capture_output=True, text=True, check=False
    )
    output: dict[str, str] = json.loads(process.stdout)
    if output["result"] != "ok":
        return output["result"]
    if "account_key" in output:
        return f"{output['account_key']} {output['key_id']}"
    return (
        f"{output['session_key']} {process.stdout}" if command == "login" else output.get("session_key", "")
    )


def build_party(*program: str) -> Party:
    # The JVM decodes its arguments by the locale.
    environment = os.environ | {"LC_ALL": "C.UTF-8"}
    return lambda *arguments: subprocess.check_output(
        [*program, *arguments], env=environment, text=True
    ).strip()


PARTIES: list[Party] = [
    run_python,
    run_program,
    build_party("node", "node-party.mjs"),
    build_party("java", "JavaParty"),
    build_party("java", "KotlinPartyKt"),
]


def issue_ticket(username: str, action: str) -> str:
    files = ["--registrar-key=cluster/registrar.key", "--cluster=cluster/cluster.json"]
    return build_party("./splitpass")("ticket", username, f"--action={action}", *files)


class DictionaryStore(ExpiringStore):
    def __init__(self) -> None:
        self.values: dict[str, str] = {}

    def add(self, key: str, value: str, lifetime_ms: int) -> bool:
        is_new = key not in self.values
        self.values.setdefault(key, value)
        return is_new

    def get(self, key: str) -> str | None:
        return self.values.get(key)

    def delete(self, key: str) -> bool:
        return self.values.pop(key, None) is not None


class ResetTickets(TicketSource):
    def __init__(self, username: str) -> None:
        self.username = username

    def fetch_ticket(self) -> str:
        issuer = TicketIssuer(read_file("cluster.json"), read_file("registrar.key"))
        return issuer.issue_ticket(self.username, Action.RESET)


class BindingsTest(unittest.TestCase):
    def test_each_package_logs_in_to_anothers_account_and_all_verify_it(self) -> None:
        for index, party in enumerate(PARTIES):
            with self.subTest(index=index):
                username = f"party-{index}"
                self.assertEqual(PARTIES[index - 1]("register", username, PASSWORD), "")
                self.assertEqual(party("login", username, NEW_PASSWORD), "invalid_credentials")
                session_key, login = party("login", username, PASSWORD).split(" ", 1)
                forged = json.dumps(json.loads(login) | {"proof": "00" * 32})
                self.assertEqual(party("verify", forged), "invalid_credentials")
                self.assertEqual([it("verify", login) for it in PARTIES], [session_key] * len(PARTIES))

    def test_each_package_returns_one_account_key_for_each_audience(self) -> None:
        create_client().register_with_account_key("keyholder", PASSWORD)
        outputs = []
        for audience in ["notes", "shop"]:
            verifier = Verifier(read_file("cluster.json"), VerifierOptions(audience=audience))
            results = {
                party("key", "keyholder", PASSWORD, audience, verifier.create_challenge())
                for party in PARTIES
            }
            self.assertEqual(len(results), 1, results)
            outputs.append(results.pop().split())
        (first_key, first_id), (second_key, second_id) = outputs
        self.assertNotEqual(first_key, second_key)
        self.assertEqual(first_id, second_id)

    def test_account_key_is_created_kept_rotated_and_destroyed(self) -> None:
        client, username = create_client(), "rotator"
        client.register(username, PASSWORD)
        self.assertEqual(client.login_with_account_key(username, PASSWORD).status, AccountKeyStatus.ABSENT)
        receipt = client.create_account_key(username, PASSWORD, issue_ticket(username, "recovery-code"))
        first = client.login_with_account_key(username, PASSWORD)
        self.assertEqual((first.status, first.previous), (AccountKeyStatus.AVAILABLE, None))
        self.assertEqual(first.session.recovery_code, receipt.recovery_code)
        assert first.current is not None
        self.assertNotIn(repr(first.current.expose_secret()), f"{first} {first.current}")

        def rotate_key(key_id: str) -> str | None:
            ticket = issue_ticket(username, "recovery-code")
            return client.rotate_account_key(username, PASSWORD, key_id, ticket).recovery_code

        self.assertRaises(ERRORS.InvalidInput, rotate_key, "key")
        with self.assertRaises(ERRORS.InvalidInput) as context:
            rotate_key("00" * 32)
        self.assertEqual(context.exception.subcode, ErrorSubcode.WRONG_ACCOUNT_KEY_ID)
        code = rotate_key(first.current.get_key_id()) or ""
        self.assertEqual(client.login(username, PASSWORD).recovery_code, code)
        client.reset(username, code, NEW_PASSWORD)
        second = client.login_with_account_key(username, NEW_PASSWORD)
        self.assertEqual(format_key(second.previous), format_key(first.current))
        self.assertNotEqual(second.key_id, first.key_id)

        client.reset_with_ticket(username, PASSWORD, issue_ticket(username, "reset"))
        last = client.login_with_account_key(username, PASSWORD)
        self.assertEqual(
            (last.status, last.key_id, last.current), (AccountKeyStatus.DESTROYED, second.key_id, None)
        )

    def test_change_ends_the_session_and_reset_keeps_the_subject(self) -> None:
        client, verifier = create_client(), create_verifier()
        code = client.register("alice", PASSWORD).recovery_code or ""
        client.confirm_saved_code("alice", code)
        self.assertIsNone(client.login("alice", PASSWORD).recovery_code)
        client.confirm_recovery_code("alice")
        first = verifier.verify(client.login("alice", PASSWORD, verifier.create_challenge()).login, "alice")
        self.assertTrue(verifier.is_current(first.token))
        client.change_password("alice", PASSWORD, NEW_PASSWORD)
        self.assertFalse(verifier.is_current(first.token))
        self.assertNotIn(client.reset("alice", code, PASSWORD).recovery_code, [None, code])
        self.assertEqual(verifier.verify(client.login("alice", PASSWORD).login).subject, first.subject)
        client.delete("alice", PASSWORD)
        self.assertRaises(ERRORS.InvalidCredentials, client.login, "alice", PASSWORD)

    def test_tickets_replace_the_code_the_password_and_the_account(self) -> None:
        client = create_client()
        client.register("bob", PASSWORD, issue_ticket("bob", "register"))
        self.assertTrue(
            client.replace_recovery_code("bob", PASSWORD, issue_ticket("bob", "recovery-code")).recovery_code
        )
        client.reset_with_ticket("bob", NEW_PASSWORD, issue_ticket("bob", "reset"))
        client.login("bob", NEW_PASSWORD, ticket=issue_ticket("bob", "admit"))
        client.erase("bob", issue_ticket("bob", "erase"))
        self.assertRaises(ERRORS.InvalidCredentials, client.login, "bob", NEW_PASSWORD)

    def test_source_replaces_a_voided_ticket(self) -> None:
        client, source = create_client(), ResetTickets("frank")
        ticket = source.fetch_ticket()
        client.register("frank", PASSWORD)
        with self.assertRaises(ERRORS.InvalidCredentials) as context:
            client.reset_with_ticket("frank", NEW_PASSWORD, ticket)
        self.assertEqual(context.exception.subcode, ErrorSubcode.TICKET_SUPERSEDED)
        client.reset_with_ticket("frank", NEW_PASSWORD, ticket, source)
        client.login("frank", NEW_PASSWORD)

    def test_guide_works_on_a_cluster_that_needs_tickets(self) -> None:
        start_cluster("--dir=closed", "--argon2=minimal", "--sign-up=grant")
        (program,) = re.findall(r"```python\n(.*?)```", Path("bindings.md").read_text(), re.DOTALL)
        output = subprocess.check_output([sys.executable, "-c", program], cwd="closed", text=True)
        self.assertRegex(output, r"\n[0-9a-f]{32} True\n$")

    def test_argon2_does_not_count_towards_the_timeout(self) -> None:
        start_cluster("--dir=slow", "--argon2=262144,32,1")
        options = ClientOptions(state_directory=tempfile.mkdtemp(dir="."), timeout_ms=2000)
        client = Client(Path("slow/cluster.json").read_text(), options)
        client.register("grace", PASSWORD)
        client.login("grace", PASSWORD)

    def test_verifiers_that_share_a_store_accept_a_login_once(self) -> None:
        client, store = create_client(), DictionaryStore()
        client.register("carol", PASSWORD)
        first, second = create_verifier(store), create_verifier(store)
        session = client.login("carol", PASSWORD, first.create_challenge())
        self.assertEqual(second.verify(session.login).session_key, session.session_key)
        self.assertRaises(ERRORS.InvalidCredentials, first.verify, session.login)

    def test_static_key_needs_a_store(self) -> None:
        options = VerifierOptions(application_key=read_file("application.key"))
        with self.assertRaisesRegex(ERRORS.InvalidInput, "store: an application key needs"):
            Verifier(read_file("cluster.json"), options)

    def test_saved_device_key_admits_the_owner_to_a_throttled_account(self) -> None:
        owner, guesser = create_client(), create_client()
        owner.register("dave", PASSWORD)
        wait_for_replication()
        # The part of the default limit that is open to devices without a key or a ticket.
        for _ in range(6):
            self.assertRaises(ERRORS.InvalidCredentials, guesser.login, "dave", NEW_PASSWORD)
        with self.assertRaises(ERRORS.Throttled) as context:
            guesser.login("dave", PASSWORD)
        self.assertGreater(context.exception.retry_after_seconds, 3000)
        with ThreadPoolExecutor(2) as threads:
            sessions = list(threads.map(lambda _: owner.login("dave", PASSWORD), range(2)))
        self.assertEqual(len({session.session_key for session in sessions}), 2)

    def test_single_user_repeats_a_password_through_an_outage_as_one_attempt(self) -> None:
        command = ["./splitpass", "dev", "--dir=outage", "--init-only"]
        subprocess.check_output([*command, f"--base-port={reserve_ports()}"])
        start_server("listening", "serve", "--config=outage/operator-1/node-1/node.toml")
        cluster = Path("outage/cluster.json").read_text()
        options = ClientOptions(state_directory=tempfile.mkdtemp(dir="."), timeout_ms=3000)

        def count_attempts(client: Client, username: str) -> int:
            for _ in range(2):
                self.assertRaises(ERRORS.Unavailable, client.login, username, PASSWORD)
            command = ["./splitpass", "operator", "show-attempts", "--dir=outage/operator-1"]
            output = subprocess.check_output([*command, "--json", username])
            return int(json.loads(output)["attempt_count"])

        clients = [Client.for_single_user(cluster, options), Client(cluster, options)]
        with ThreadPoolExecutor(2) as threads:
            self.assertEqual(list(threads.map(count_attempts, clients, ["ivan", "judy"])), [1, 2])

    def test_client_that_is_dropped_after_a_login_refreshes_the_credential(self) -> None:
        start_cluster("--dir=refresh", "--argon2=minimal")
        cluster = Path("refresh/cluster.json").read_text()
        options = ClientOptions(state_directory=tempfile.mkdtemp(dir="."), timeout_ms=TIMEOUT_MS)
        Client(cluster, options).register("erin", PASSWORD)
        for step in ["prepare", "activate"]:
            command = ["./splitpass", "operator", "rotate", step, "--dir=refresh/operator-1"]
            subprocess.check_output(command)
        Client(cluster, options).login("erin", PASSWORD)
        paths = list(Path("refresh").glob("operator-*/node-1/**/audit.*"))
        self.assertEqual(len(paths), 5)
        deadline = time.monotonic() + TIMEOUT_MS / 1000
        while not any("refresh" in path.read_text().lower() for path in paths):
            self.assertLess(time.monotonic(), deadline)
            time.sleep(0.025)

    def test_errors_name_their_cause(self) -> None:
        client = create_client("shop")
        client.register("erin", PASSWORD)
        self.assertRaises(ERRORS.Conflict, create_client().register, "erin", NEW_PASSWORD)
        with self.assertRaises(ERRORS.InvalidInput) as context:
            client.register("heidi", "password1")
        self.assertEqual(context.exception.subcode, ErrorSubcode.WEAK_PASSWORD)
        challenge = create_verifier().create_challenge()
        self.assertRaisesRegex(ERRORS.InvalidInput, "shop", client.login, "erin", PASSWORD, challenge)
        self.assertRaisesRegex(ERRORS.InvalidInput, "cluster_json", Client, "{}", ClientOptions())
        self.assertRaisesRegex(ERRORS.InvalidCredentials, "JSON", create_verifier().verify, "{")

    def test_lone_surrogate_is_invalid_input(self) -> None:
        self.assertRaises(ERRORS.InvalidInput, create_client().login, "\ud800", PASSWORD)
        self.assertRaises(ERRORS.InvalidInput, create_client().login, "erin", PASSWORD, "\udc00")
        self.assertEqual(build_party("java", "KotlinPartyKt")("surrogate"), "invalid_input")

    def test_error_survives_pickling(self) -> None:
        error = ERRORS.InvalidInput("the password is common", ErrorSubcode.WEAK_PASSWORD)
        copy = pickle.loads(pickle.dumps(error))
        self.assertEqual((type(copy), str(copy), vars(copy)), (type(error), str(error), vars(error)))

    def test_callback_may_make_another_call(self) -> None:
        class ReentrantStore(DictionaryStore):
            def add(self, key: str, value: str, lifetime_ms: int) -> bool:
                create_verifier().create_challenge()
                return super().add(key, value, lifetime_ms)

        create_verifier(ReentrantStore()).create_challenge()

    def test_interruption_of_a_store_reaches_the_caller_and_keeps_the_login(self) -> None:
        class InterruptedStore(DictionaryStore):
            is_interrupted = True

            def delete(self, key: str) -> bool:
                if self.is_interrupted:
                    raise KeyboardInterrupt
                return super().delete(key)

        client, store = create_client(), InterruptedStore()
        client.register("heidi", PASSWORD)
        verifier = create_verifier(store)
        login = client.login("heidi", PASSWORD, verifier.create_challenge()).login
        self.assertRaises(KeyboardInterrupt, verifier.verify, login)
        store.is_interrupted = False
        verifier.verify(login)

    def test_calls_work_on_a_thread_with_a_small_stack(self) -> None:
        def use_account() -> None:
            client, verifier = create_client(), create_verifier(DictionaryStore())
            client.register("small-stack", PASSWORD)
            session = client.login("small-stack", PASSWORD, verifier.create_challenge())
            self.assertTrue(verifier.is_current(verifier.verify(session.login).token))
            client.change_password("small-stack", PASSWORD, NEW_PASSWORD)
            issuer = TicketIssuer(read_file("cluster.json"), read_file("registrar.key"))
            ticket = issuer.issue_ticket("small-stack", Action.RESET)
            client.reset_with_ticket("small-stack", PASSWORD, ticket)
            options = VerifierOptions(application_key=read_file("application.key"))
            verifier = Verifier(read_file("cluster.json"), options, DictionaryStore())
            verifier.verify(client.login("small-stack", PASSWORD).login)

        # The default of musl.
        self.addCleanup(threading.stack_size, threading.stack_size(128 << 10))
        with ThreadPoolExecutor(1) as executor:
            executor.submit(use_account).result()

    def test_forked_process_refuses_its_parents_verifier(self) -> None:
        verifier = create_verifier()
        if (process_id := os.fork()) == 0:
            try:
                verifier.create_challenge()
            except ERRORS.InvalidInput as error:
                os._exit(0 if "fork" in error.reason else 1)
            finally:
                os._exit(1)
        self.assertEqual(os.waitpid(process_id, 0)[1], 0)

    def test_forked_processes_draw_different_secrets(self) -> None:
        create_verifier().create_challenge()
        challenges = set()
        for _ in range(2):
            reader, writer = os.pipe()
            if (process_id := os.fork()) == 0:
                try:
                    os.write(writer, create_verifier().create_challenge().encode())
                finally:
                    os._exit(0)
            os.close(writer)
            with os.fdopen(reader) as pipe:
                challenges.add(json.load(pipe)["nonce"])
            os.waitpid(process_id, 0)
        self.assertEqual(len(challenges), 2)
