# One site. Set the image, the site id and the sizes. docs/site-options.md has the steps.
apiVersion: v1
kind: Service
metadata:
  name: parallax
spec:
  # Its address is the site's `address` in the manifest. An outbound-only site needs no service.
  type: LoadBalancer
  selector: {app: parallax}
  # A node becomes ready only through its links.
  publishNotReadyAddresses: true
  ports:
    - {name: links, port: 7400}
---
apiVersion: apps/v1
kind: StatefulSet
metadata:
  name: parallax
spec:
  serviceName: parallax
  # A site is one node.
  replicas: 1
  selector:
    matchLabels: {app: parallax}
  template:
    metadata:
      labels: {app: parallax}
    spec:
      automountServiceAccountToken: false
      enableServiceLinks: false
      # The node limits its own stop, so this only ends one that hangs.
      terminationGracePeriodSeconds: 3600
      # The pod's first process then reaps exited workers.
      shareProcessNamespace: true
      securityContext:
        runAsNonRoot: true
        runAsUser: 7400
        runAsGroup: 7400
        fsGroup: 7400
        # The default changes every file at every start, which can look like a restore.
        fsGroupChangePolicy: OnRootMismatch
        seccompProfile: {type: RuntimeDefault}
      initContainers:
        - name: enrol
          image: &image parallax:0.7.0
          command:
            - sh
            - -ec
            - |
              test -f node.toml || parallax site init north-1
              until test -f ca.crt -a -f manifest.json -a -f site.crt; do sleep 5; done
          securityContext: &restrictions
            allowPrivilegeEscalation: false
            readOnlyRootFilesystem: true
            capabilities: {drop: [ALL]}
          volumeMounts: &mounts
            - {name: site, mountPath: /var/lib/parallax}
            - {name: run, mountPath: /run/parallax}
            - {name: tmp, mountPath: /tmp}
      containers:
        - name: node
          image: *image
          # A core dump of the node would hold keys and prompts.
          command: [sh, -ec, "ulimit -c 0; exec parallax node node.toml"]
          ports:
            - {name: links, containerPort: 7400}
          resources:
            # Remove nvidia.com/gpu on a cluster without GPUs, and set worker.thread_count to `cpu`.
            requests: {cpu: 4, memory: 16Gi}
            limits: {memory: 16Gi, nvidia.com/gpu: 1}
          # The API listens on loopback, which the kubelet's HTTP probes cannot reach.
          startupProbe:
            exec: &health
              command: [python, -c, "import urllib.request as r; r.urlopen('http://127.0.0.1:8400/healthz')"]
            timeoutSeconds: 10
            failureThreshold: 180
          livenessProbe:
            exec: *health
            timeoutSeconds: 10
            failureThreshold: 6
          readinessProbe:
            exec:
              command: [python, -c, "import urllib.request as r; r.urlopen('http://127.0.0.1:8400/readyz')"]
            timeoutSeconds: 10
          securityContext: *restrictions
          volumeMounts: *mounts
      volumes:
        # It outlives a restart of the container, which therefore does not count as a reboot.
        - {name: run, emptyDir: {medium: Memory, sizeLimit: 16Mi}}
        - {name: tmp, emptyDir: {}}
  volumeClaimTemplates:
    - metadata: {name: site}
      spec:
        # A block device, never a network file system. Two pods must not mount it at once.
        accessModes: [ReadWriteOncePod]
        resources:
          requests: {storage: 100Gi}
