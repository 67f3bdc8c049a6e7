# A development cluster: five nodes and a relay, published on this machine's loopback address.
#     docker compose -f deploy/compose.yaml up --detach --wait
#     docker compose -f deploy/compose.yaml cp cluster:/var/lib/splitpass/dev/cluster.json .
#     docker compose -f deploy/compose.yaml cp cluster:/var/lib/splitpass/dev/application.key .
# The relay is http://127.0.0.1:7415. cluster.json names 127.0.0.1, so give an application's container
# `network_mode: service:cluster`. One volume holds all five operators' keys: never use this for real accounts.
name: splitpass
services:
  cluster:
    build:
      context: ..
      dockerfile: deploy/Containerfile
      args: { FEATURES: development }
    command: [dev, --dir, /var/lib/splitpass/dev, --listen-ip, 0.0.0.0]
    environment:
      SPLITPASS_CLUSTER: /var/lib/splitpass/dev/cluster.json
    healthcheck:
      test: [CMD, /usr/local/bin/splitpass, status, --check]
      interval: 5s
      start_period: 60s
    ports:
      - 127.0.0.1:7400-7415:7400-7415/tcp
      - 127.0.0.1:7400-7412:7400-7412/udp
    volumes:
      - cluster:/var/lib/splitpass
    read_only: true
    cap_drop: [ALL]
    stop_grace_period: 30s
volumes:
  cluster:
