// The login page may connect to every node.
// Trigger: one operator lists a node with an IPv6 address. --control: with an IPv4 address.
import { join } from "node:path";
import { Deployment, IS_CONTROL, runScript } from "./harness.mjs";

await runScript(async () => {
  const deployment = await Deployment.create();
  const [host, port] = [IS_CONTROL ? "127.0.0.1" : "[::1]", deployment.sparePort];
  const laterAddress = `127.0.0.2:${port}`;
  const directory = join(deployment.clusterDirectory, "operator-1");
  const addNode = (addresses) =>
    deployment.runSplitpassSync("operator", `--dir=${directory}`, "add-node", addresses);
  addNode(`${host}:${port},127.0.0.1:${port + 1}`);
  addNode(`${laterAddress},127.0.0.2:${port + 1}`);
  await deployment.startInstances(deployment.ports, {
    clusterFile: join(directory, "cluster.json"),
  });
  const { headers } = await deployment.createBrowser().send("/account", { accept: "text/html" });
  const sources = /connect-src ([^;]*)/.exec(headers["content-security-policy"])[1];
  const isAllowed = (address) =>
    sources.split(" ").some((it) => ["https:", `https://${address}`].includes(it));
  // Otherwise the policy lacks added nodes for another reason than their address family.
  if (!isAllowed(laterAddress)) throw new Error(`${laterAddress} is not in connect-src ${sources}`);
  return {
    expected: `a source that allows ${host}:${port}`,
    got: `connect-src ${sources}`,
    isBug: !isAllowed(`${host}:${port}`),
  };
});
