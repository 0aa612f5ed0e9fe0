# docs/containers.md says how to install this chart. It needs the first four values.

# Your build of deploy/container/Dockerfile, with its tag or digest.
image: ""
# The store's URL, such as s3://fairshare?endpoint=https://gateway1:7480. With storeClaim it is file:///var/lib/fairshare/store.
store: ""
# The address of your page for site owners, who see it in the User-Agent.
contact: ""
# A Secret with the keys "secret" and "worker-token". Only the coordinators get the first.
secretName: ""

# A PersistentVolumeClaim that all pods can write to, for a store that is a folder.
storeClaim: ""
imagePullSecrets: []

# In each role, storeSecretName names a Secret with AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY. A role in EKS goes by serviceAccountName.
# args and env are added to the chart's own. docs/sizing.md says what resources you need.
coordinator:
  # 1, 3 or 5. It cannot be changed later.
  replicas: 3
  # Where readers reach the service NAME-public, such as https://archive.example. Without it nothing is published.
  publicURL: ""
  storage: 20Gi
  storageClassName: ""
  storeSecretName: ""
  serviceAccountName: ""
  args: []
  env: []
  resources:
    requests: {cpu: "2", memory: 4Gi}
    limits: {memory: 4Gi}
  nodeSelector: {}
  tolerations: []

worker:
  replicas: 3
  storeSecretName: ""
  serviceAccountName: ""
  args: []
  env: []
  # A worker takes its slots and its memory from these limits.
  resources:
    limits: {cpu: "2", memory: 2Gi}
  nodeSelector: {}
  tolerations: []

renderer:
  # With 0, pages' scripts are not run.
  replicas: 1
  storeSecretName: ""
  serviceAccountName: ""
  args: []
  env: []
  # A renderer takes its number of browsers from these limits.
  resources:
    limits: {cpu: "2", memory: 6Gi}
  nodeSelector: {}
  tolerations: []
