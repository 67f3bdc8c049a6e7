# Creates the data directory of node 1 of a new cluster. A node that replaces a lost volume does not need it.
apiVersion: batch/v1
kind: Job
metadata:
  name: splitpass-node-1-init
spec:
  backoffLimit: 0
  template:
    spec:
      restartPolicy: Never
      automountServiceAccountToken: false
      enableServiceLinks: false
      securityContext:
        runAsNonRoot: true
        runAsUser: 65532
        fsGroup: 65532
        fsGroupChangePolicy: OnRootMismatch
        seccompProfile: { type: RuntimeDefault }
      containers:
        - name: init
          image: registry.example/splitpass
          args: [node, init]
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
