// A device and a back end in Node.js. test_bindings.py describes the commands.

import { readFileSync } from "node:fs";

import { Client, Verifier } from "splitpass";

const [command, ...values] = process.argv.slice(2);
const cluster = JSON.parse(readFileSync("cluster/cluster.json", "utf8"));
const options = { cluster, timeoutMs: 60_000 };
const formatKey = ({ sessionKey }) => Buffer.from(sessionKey).toString("hex");
// The process verifies one login, which has no challenge.
const store = { add: () => true, get: () => undefined, delete: () => false };

try {
  if (command === "verify") {
    const applicationKey = readFileSync("cluster/application.key", "utf8");
    const verifier = await Verifier.create({ ...options, applicationKey, store });
    console.log(formatKey(await verifier.verify(JSON.parse(values[0]))));
  } else if (command === "key") {
    const [username, password, audience, challenge] = values;
    const client = await Client.create({ ...options, audience });
    const login = { challenge: JSON.parse(challenge) };
    const { key, keyId } = (await client.loginWithAccountKey(username, password, login)).accountKey.current;
    console.log(Buffer.from(key).toString("hex"), keyId);
  } else {
    const result = await (await Client.create(options))[command](...values);
    const { token, proof } = result;
    if (command === "login") console.log(formatKey(result), JSON.stringify({ token, proof }));
  }
} catch (error) {
  if (error.code !== "invalid_credentials") throw error;
  console.log(error.code);
}
