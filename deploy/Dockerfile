# Build it in an unpacked release:  docker build -f deploy/Dockerfile -t reach .
FROM eclipse-temurin:25-jre
RUN useradd --uid 10001 --user-group reach
COPY reach /opt/reach/
COPY lib /opt/reach/lib
RUN /opt/reach/reach prepare
ENV PATH=/opt/reach:$PATH MALLOC_ARENA_MAX=4
USER 10001:10001
EXPOSE 7400 7401 7402
ENTRYPOINT ["reach"]
