import { Agent, request } from "node:https";
import type { ConnectionOptions } from "node:tls";

import { ConnectError, readReply, type Transport } from "../host.js";

/** Pools by address, name and roots. Nodes close an idle connection after 60 s. */
const agent = new Agent({
  keepAlive: true,
  timeout: 50_000,
  maxSockets: 128,
  maxCachedSessions: 0,
});

/** Accepts only a certificate under the operator's own roots in `cluster.json`. */
export const postOverPinnedTls: Transport = (target, body, signal) =>
  new Promise((resolve, reject) => {
    const tlsOptions: ConnectionOptions = {
      ca: target.tlsRoots.map(encodePem),
      servername: target.tlsName,
      rejectUnauthorized: true,
      minVersion: "TLSv1.3",
      // The second protocol selects the pinned certificate, and is what overloaded nodes shed by.
      ALPNProtocols: ["http/1.1", `splitpass/${target.operationId.toString(16).padStart(8, "0")}`],
    };
    const url = `https://${target.address}${target.path}`;
    const outgoing = request(url, { ...tlsOptions, method: "POST", agent, signal }, (response) => {
      resolve(readReply(response, target.maxReplyBytes));
    });
    outgoing.on("error", (error) => {
      const socket = outgoing.socket;
      const isConnected = socket && "authorized" in socket && socket.authorized === true;
      reject(isConnected ? error : new ConnectError(error.message));
    });
    outgoing.end(body);
  });

function encodePem(certificate: Uint8Array): string {
  const lines = Buffer.from(certificate)
    .toString("base64")
    .replace(/.{1,64}/g, "$&\n");
  return `-----BEGIN CERTIFICATE-----\n${lines}-----END CERTIFICATE-----\n`;
}
