import * as http from "node:http";
import * as https from "node:https";

import type { Carriers } from "../host.js";
import { UdpSocket } from "./datagram-socket.js";
import { loadPackage } from "./load-package.js";

/** Nodes close an idle connection after 60 s. */
const agentOptions = { keepAlive: true, timeout: 50_000, maxSockets: 128 };
const httpAgent = new http.Agent(agentOptions);
const httpsAgent = new https.Agent(agentOptions);
let proxyAgent: http.Agent | undefined;

export const carriers: Carriers = {
  async post(url, body, signal) {
    const [client, agent] = url.startsWith("https:")
      ? [https, (await getProxyAgent(url)) ?? httpsAgent]
      : [http, httpAgent];
    // Messages are sealed to the keys in `cluster.json`, so a certificate would prove nothing more.
    // The option is the request's, so it does not apply to a proxy's own certificate.
    const options = { method: "POST", agent, signal, rejectUnauthorized: false };
    return new Promise((resolve, reject) => {
      client.request(url, options, resolve).on("error", reject).end(body);
    });
  },

  openSocket: () => new UdpSocket(),
};

/** Follows `HTTPS_PROXY` and `NO_PROXY`. A process without a proxy loads neither package. */
async function getProxyAgent(url: string): Promise<http.Agent | undefined> {
  if (!process.env.https_proxy && !process.env.HTTPS_PROXY) return undefined;
  const reason = "HTTPS_PROXY is set";
  const [{ getProxyForUrl }, { HttpsProxyAgent }] = await Promise.all([
    loadPackage<typeof import("proxy-from-env")>("proxy-from-env", reason),
    loadPackage<typeof import("https-proxy-agent")>("https-proxy-agent", reason),
  ]);
  const proxyUrl = getProxyForUrl(url);
  return proxyUrl ? (proxyAgent ??= new HttpsProxyAgent(proxyUrl, agentOptions)) : undefined;
}
