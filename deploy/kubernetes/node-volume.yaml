# The volume of node 1. It exists before node.yaml, so that a new cluster can run node-init.yaml.
apiVersion: v1
kind: PersistentVolumeClaim
metadata:
  name: splitpass-node-1
spec:
  accessModes: [ReadWriteOncePod]
  resources:
    requests: { storage: 100Gi }
