apiVersion: kustomize.config.k8s.io/v1beta1
kind: Kustomization
resources: [node.yaml]
images:
  - name: quorate
    newName: registry.example.org/quorate
    newTag: "1"
