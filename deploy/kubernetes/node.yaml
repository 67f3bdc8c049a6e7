# Node 1 of one operator. For another node, replace every "node-1". docs/guide/kubernetes.md has the steps.
# Use `kubectl apply --server-side`: a client-side apply confuses TCP and UDP ports with one number.
apiVersion: apps/v1
kind: StatefulSet
metadata:
  name: splitpass-node-1
spec:
  replicas: 1
  serviceName: splitpass-node-1
  selector:
    matchLabels: { app.kubernetes.io/instance: splitpass-node-1 }
  template:
    metadata:
      labels: { app.kubernetes.io/name: splitpass-node, app.kubernetes.io/instance: splitpass-node-1 }
    spec:
      automountServiceAccountToken: false
      enableServiceLinks: false
      securityContext:
        runAsNonRoot: true
        runAsUser: 65532
        fsGroup: 65532
        fsGroupChangePolicy: OnRootMismatch
        seccompProfile: { type: RuntimeDefault }
      containers:
        - name: node
          image: registry.example/splitpass
          # Without a CPU limit, the process sees all of the host's cores.
          env:
            - name: REQUESTED_CORES
              valueFrom:
                resourceFieldRef: { resource: requests.cpu }
          args:
            - serve
            - --worker-threads=$(REQUESTED_CORES)
          ports:
            - { name: https, containerPort: 7400 }
            - { name: datagrams, containerPort: 7400, protocol: UDP }
            - { name: peer, containerPort: 7401 }
            - { name: metrics, containerPort: 7402 }
          # The ports open after the log has been replayed, and after a start without the file of digests has
          # read the whole database. That read begins anew after a kill, so these 30 minutes must cover it.
          startupProbe:
            httpGet: { path: /livez, port: metrics }
            periodSeconds: 2
            failureThreshold: 900
          livenessProbe:
            httpGet: { path: /livez, port: metrics }
            timeoutSeconds: 5
            failureThreshold: 6
          readinessProbe:
            httpGet: { path: /readyz, port: metrics }
          resources:
            requests: { cpu: 4, memory: 8Gi }
            limits: { memory: 8Gi }
          securityContext:
            allowPrivilegeEscalation: false
            readOnlyRootFilesystem: true
            capabilities: { drop: [ALL] }
          volumeMounts:
            - { name: config, mountPath: /etc/splitpass, readOnly: true }
            - { name: data, mountPath: /var/lib/splitpass }
      volumes:
        - name: config
          secret: { secretName: splitpass-node-1, defaultMode: 0440 }
        - name: data
          persistentVolumeClaim: { claimName: splitpass-node-1 }
---
apiVersion: v1
kind: Service
metadata:
  name: splitpass-node-1
spec:
  type: LoadBalancer
  # Keeps the clients' addresses, on which the rate limits depend.
  externalTrafficPolicy: Local
  # A node becomes ready only after its peers have reached it.
  publishNotReadyAddresses: true
  selector: { app.kubernetes.io/instance: splitpass-node-1 }
  ports:
    - { name: https, port: 443, targetPort: https }
    - { name: datagrams, port: 443, targetPort: datagrams, protocol: UDP }
    - { name: peer, port: 7401, targetPort: peer }
