# The provider's relays. docs/guide/kubernetes.md has the steps.
apiVersion: apps/v1
kind: Deployment
metadata:
  name: splitpass-relay
spec:
  replicas: 3
  selector:
    matchLabels: { app.kubernetes.io/name: splitpass-relay }
  template:
    metadata:
      labels: { app.kubernetes.io/name: splitpass-relay }
    spec:
      automountServiceAccountToken: false
      enableServiceLinks: false
      securityContext:
        runAsNonRoot: true
        runAsUser: 65532
        fsGroup: 65532
        fsGroupChangePolicy: OnRootMismatch
        seccompProfile: { type: RuntimeDefault }
      topologySpreadConstraints:
        - maxSkew: 1
          topologyKey: kubernetes.io/hostname
          whenUnsatisfiable: ScheduleAnyway
          labelSelector:
            matchLabels: { app.kubernetes.io/name: splitpass-relay }
      containers:
        - name: relay
          image: registry.example/splitpass
          # Without a CPU limit, the process sees all of the host's cores.
          env:
            - name: REQUESTED_CORES
              valueFrom:
                resourceFieldRef: { resource: requests.cpu }
          args:
            - relay
            - --worker-threads=$(REQUESTED_CORES)
            - --cluster=/etc/splitpass/cluster.json
            - --relay-key=/etc/splitpass/relay.key
            - --certificate=/etc/tls/tls.crt
            - --certificate-key=/etc/tls/tls.key
            - --listen=0.0.0.0:7500
            - --metrics-listen=0.0.0.0:7501
            - --worker-threads=4
          ports:
            - { name: https, containerPort: 7500 }
            - { name: metrics, containerPort: 7501 }
          livenessProbe:
            httpGet: { path: /livez, port: metrics }
            timeoutSeconds: 5
          readinessProbe:
            httpGet: { path: /readyz, port: metrics }
            periodSeconds: 2
          # The load balancer stops sending connections meanwhile.
          lifecycle:
            preStop:
              sleep: { seconds: 10 }
          resources:
            requests: { cpu: 4, memory: 4Gi }
            limits: { memory: 4Gi }
          securityContext:
            allowPrivilegeEscalation: false
            readOnlyRootFilesystem: true
            capabilities: { drop: [ALL] }
          volumeMounts:
            - { name: config, mountPath: /etc/splitpass, readOnly: true }
            - { name: tls, mountPath: /etc/tls, readOnly: true }
      volumes:
        - name: config
          secret: { secretName: splitpass-relay, defaultMode: 0440 }
        - name: tls
          secret: { secretName: splitpass-relay-tls, defaultMode: 0440 }
---
apiVersion: v1
kind: Service
metadata:
  name: splitpass-relay
spec:
  type: LoadBalancer
  # Keeps the clients' addresses, on which the rate limits depend.
  externalTrafficPolicy: Local
  selector: { app.kubernetes.io/name: splitpass-relay }
  ports:
    - { name: https, port: 443, targetPort: https }
---
apiVersion: policy/v1
kind: PodDisruptionBudget
metadata:
  name: splitpass-relay
spec:
  maxUnavailable: 1
  selector:
    matchLabels: { app.kubernetes.io/name: splitpass-relay }
