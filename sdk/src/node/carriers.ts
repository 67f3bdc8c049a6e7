import * as http from "node:http";
import * as https from "node:https";

import type { Carriers } from "../host.js";
import { UdpSocket } from "./datagram-socket.js";

/** Nodes close an idle connection after 60 s. */
const agentOptions = { keepAlive: true, timeout: 50_000, maxSockets: 128 };
const httpAgent = new http.Agent(agentOptions);
/** Messages are sealed to the keys in `cluster.json`, so a certificate would prove nothing more. */
const httpsAgent = new https.Agent({ ...agentOptions, rejectUnauthorized: false });

export const carriers: Carriers = {
  post: (url, body, signal) =>
    new Promise((resolve, reject) => {
      const [client, agent] = url.startsWith("https:") ? [https, httpsAgent] : [http, httpAgent];
      client.request(url, { method: "POST", agent, signal }, resolve).on("error", reject).end(body);
    }),

  openSocket: () => new UdpSocket(),
};
