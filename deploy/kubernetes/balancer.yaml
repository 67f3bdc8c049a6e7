# One operator's balancer. It stores nothing, and two may run at once. docs/guide/kubernetes.md has the steps.
apiVersion: apps/v1
kind: Deployment
metadata:
  name: splitpass-balancer
spec:
  replicas: 1
  selector:
    matchLabels: { app.kubernetes.io/name: splitpass-balancer }
  template:
    metadata:
      labels: { app.kubernetes.io/name: splitpass-balancer }
    spec:
      automountServiceAccountToken: false
      enableServiceLinks: false
      securityContext:
        runAsNonRoot: true
        runAsUser: 65532
        fsGroup: 65532
        seccompProfile: { type: RuntimeDefault }
      containers:
        - name: balancer
          image: registry.example/splitpass
          args: [operator, --dir=/etc/splitpass, balance, --watch]
          resources:
            requests: { cpu: 50m, memory: 128Mi }
            limits: { memory: 512Mi }
          securityContext:
            allowPrivilegeEscalation: false
            readOnlyRootFilesystem: true
            capabilities: { drop: [ALL] }
          volumeMounts:
            - { name: config, mountPath: /etc/splitpass, readOnly: true }
      volumes:
        - name: config
          secret: { secretName: splitpass-balancer, defaultMode: 0440 }
