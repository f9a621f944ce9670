"""A configuration directory that has its generated configurations in secrets/."""

from livehist.deploy.config import decode_config
from livehist.deploy.config_directory import ConfigDirectory


def migrate_generated_configs(directory: ConfigDirectory) -> None:
    for path in sorted(directory.path.glob("secrets/generated/[!.]*")):
        directory.write_generated_config(decode_config(path), path.suffix)
        path.unlink()
