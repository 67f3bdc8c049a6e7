// `reshard --replace` needs a few round trips per batch of partitions while the leaving node is down.
// Trigger: that node is paused, so it is silent. --control: it is killed, so it refuses connections.
import * as fs from "node:fs";
import { join } from "node:path";
import {
  BINARY,
  Deployment,
  IS_CONTROL,
  runProgram,
  runScript,
  sleep,
  startProcess,
} from "./harness.mjs";

await runScript(async () => {
  const deployment = await Deployment.create({ partitionCount: 384 });
  const [directory, port] = [join(deployment.clusterDirectory, "operator-1"), deployment.sparePort];
  deployment.runSplitpassSync(
    "operator",
    `--dir=${directory}`,
    "add-node",
    `127.0.0.1:${port},127.0.0.1:${port + 1}`,
  );
  const path = join(directory, "node-2/node.toml");
  fs.writeFileSync(
    path,
    fs.readFileSync(path, "utf8").replace(/^metrics = .*/m, `metrics = "127.0.0.1:${port + 2}"`),
  );
  startProcess(BINARY, ["serve", "--config", path], { stdio: "ignore" });
  await sleep(3000);
  deployment.nodes.get(1).kill(IS_CONTROL ? "SIGKILL" : "SIGSTOP");
  await sleep(8000);
  const startTime = Date.now();
  const { status, stderr } = await runProgram(BINARY, [
    "operator",
    `--dir=${directory}`,
    "reshard",
    "--replace",
    "1=2",
  ]);
  if (status !== 0) throw new Error(`reshard: ${stderr}`);
  const durationS = (Date.now() - startTime) / 1000;
  return {
    expected: "at most 20 s for 384 partitions",
    got: `${durationS} s`,
    isBug: durationS > 20,
  };
});
