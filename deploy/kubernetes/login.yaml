# The provider's login service, with PostgreSQL. docs/guide/kubernetes.md has the steps.
apiVersion: apps/v1
kind: Deployment
metadata:
  name: splitpass-login
spec:
  replicas: 3
  selector:
    matchLabels: { app.kubernetes.io/name: splitpass-login }
  template:
    metadata:
      labels: { app.kubernetes.io/name: splitpass-login }
    spec:
      automountServiceAccountToken: false
      enableServiceLinks: false
      terminationGracePeriodSeconds: 40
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
            matchLabels: { app.kubernetes.io/name: splitpass-login }
      containers:
        - name: login
          image: registry.example/splitpass-login
          args: [serve, --config=/etc/splitpass/login.json]
          # Without a CPU limit, the service would start a worker for each of the host's cores.
          env:
            - name: TOKIO_WORKER_THREADS
              valueFrom:
                resourceFieldRef: { resource: requests.cpu }
          ports:
            - { name: https, containerPort: 3000 }
            - { name: metrics, containerPort: 9300 }
          # A migration precedes the first response, and can take long.
          startupProbe:
            httpGet: { path: /livez, port: metrics }
            periodSeconds: 2
            failureThreshold: 1800
          livenessProbe:
            httpGet: { path: /livez, port: metrics }
            timeoutSeconds: 5
          # In an overload, connections to the other port wait, which must not remove every pod.
          readinessProbe:
            httpGet: { path: /readyz, port: metrics }
            periodSeconds: 2
            timeoutSeconds: 5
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
          secret: { secretName: splitpass-login, defaultMode: 0440 }
        - name: tls
          secret: { secretName: splitpass-login-tls, defaultMode: 0440 }
---
apiVersion: v1
kind: Service
metadata:
  name: splitpass-login
spec:
  type: LoadBalancer
  # Keeps the clients' addresses, on which the rate limits depend.
  externalTrafficPolicy: Local
  selector: { app.kubernetes.io/name: splitpass-login }
  ports:
    - { name: https, port: 443, targetPort: https }
---
apiVersion: policy/v1
kind: PodDisruptionBudget
metadata:
  name: splitpass-login
spec:
  maxUnavailable: 1
  selector:
    matchLabels: { app.kubernetes.io/name: splitpass-login }
