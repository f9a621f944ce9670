# An image for the workers of a pool. The masters need the same release of livehist.
# In the source directory:
#   docker build --file examples/worker.Dockerfile --tag livehist .
#   apptainer build livehist.sif docker-daemon://livehist:latest
FROM python:3.11-slim-bookworm
COPY pyproject.toml README.md requirements.lock /source/
COPY src /source/src
RUN pip install --no-cache-dir --constraint /source/requirements.lock '/source[coffea,parquet,xrootd]' && livehist precompile
USER nobody
CMD ["livehist", "--help"]
