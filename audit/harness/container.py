"""A stand-in for a container runtime. It runs the files of an image as a pod's description says."""

import json
import os
import shlex
import subprocess
import tarfile
import urllib.error
import urllib.request
from pathlib import Path

from .cluster import Json


class Image:
    def __init__(self, file: Path, root: Path) -> None:
        """Unpacks an OCI archive into `root`."""
        with tarfile.open(file) as archive:
            archive.extractall(layout := file.with_suffix(""))

        def blob(descriptor: Json) -> Path:
            return layout / "blobs" / str(descriptor["digest"]).replace(":", "/")

        manifest = json.loads(blob(json.loads((layout / "index.json").read_text())["manifests"][0]).read_text())
        self.root, self.config = root, json.loads(blob(manifest["config"]).read_text())["config"]
        root.mkdir()
        for layer in manifest["layers"]:
            subprocess.run(["tar", "-C", root, "-xf", blob(layer)], check=True)


class Container:
    """Process 1 of its own namespace, without privileges, on a read-only root. It shares the caller's network."""

    def __init__(self, image: Image, arguments: list[str], mounts: dict[str, tuple[Path, bool]], log: Path) -> None:
        """`mounts` has for each path a folder, and whether it is writable."""
        root, steps = image.root, []
        for path, (folder, is_writable) in mounts.items():
            (point := root / path.lstrip("/")).mkdir(parents=True, exist_ok=True)
            steps.append(["mount", "--bind", "-o", "rw" if is_writable else "ro", str(folder), str(point)])
        script = [
            ["mount", "--bind", "-o", "ro", str(root), str(root)],
            ["mount", "-t", "proc", "proc", str(root / "proc")],
            *steps,
            ["exec", "setpriv", "--no-new-privs", "chroot", f"--userspec={image.config['User']}", str(root)]
            + [*image.config["Entrypoint"], *arguments],
        ]
        line = [
            "unshare",
            "--mount",
            "--pid",
            "--fork",
            "--kill-child",
            "sh",
            "-ec",
            "\n".join(map(shlex.join, script)),
        ]
        self.health = "http://" + arguments[arguments.index("--health") + 1]
        with log.open("a") as file:
            self.process = subprocess.Popen(
                line, stdin=subprocess.DEVNULL, stdout=file, stderr=file, env={"PATH": os.environ["PATH"]}
            )

    @classmethod
    def of_pod(cls, image: Image, pod: Json, secrets: dict[str, Json], machine: Path) -> "Container":
        """Secrets belong to root and the pod's `fsGroup`, as the kubelet's do. Host paths are below `machine`."""
        (container,), volumes, mounts = pod["containers"], {it["name"]: it for it in pod["volumes"]}, {}
        for mount in container["volumeMounts"]:
            if secret := volumes[mount["name"]].get("secret"):
                (folder := machine / secret["secretName"]).mkdir(parents=True, exist_ok=True)
                for name, text in secrets[secret["secretName"]]["stringData"].items():
                    (folder / name).write_text(text)
                    os.chown(folder / name, 0, pod["securityContext"]["fsGroup"])
                    (folder / name).chmod(secret["defaultMode"])
            else:
                folder = machine / volumes[mount["name"]]["hostPath"]["path"].lstrip("/")
            mounts[mount["mountPath"]] = folder, not mount.get("readOnly")
        started = cls(
            image, container["args"], mounts, machine / f"{next(iter(pod['nodeSelector'])).split('/')[1]}.log"
        )
        started.health = "http://{host}:{port}{path}".format(**container["livenessProbe"]["httpGet"])
        return started

    def pid(self) -> int:
        """As the caller sees it."""
        return int(Path(f"/proc/{self.process.pid}/task/{self.process.pid}/children").read_text())

    def check(self) -> int | None:
        """The status of its health check, or None if it has no answer."""
        try:
            with urllib.request.build_opener(urllib.request.ProxyHandler({})).open(self.health, timeout=5) as reply:
                return int(reply.status)
        except urllib.error.HTTPError as error:
            return error.code
        except OSError:
            return None
